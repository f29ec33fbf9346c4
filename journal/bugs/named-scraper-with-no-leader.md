# A scraper with a named token gets no metrics while there is no leader

An independent model-run test of the fixes to tokens found this. Guarding `/metrics` caused it, and it is open.

A controller asks the leader about every named token, so that a revoked one does nothing. With no leader it answers 503, just when the alert on a missing leader needs its metrics. The folder's read-only token is not affected.

No fix has been tried. The script `api/named_scraper_is_blind_with_no_leader` shows it.
