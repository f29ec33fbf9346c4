# A scraper with a named token got no metrics while there was no leader

An independent model-run test of the fixes to tokens found this. Guarding `/metrics` caused it.

A controller asks the leader about every named token, so that a revoked one does nothing. With no leader it answered 503 after 5 s, so Prometheus called a running controller down.

Such a controller cannot tell a valid token from one that the others have revoked. So it now shows a token that it still holds for valid only its readiness and that it has no leader, which a 503 and `/healthz` tell anybody. It waits 2 s for the leader, which is within a scrape's time.

The script `api/named_scraper_is_blind_with_no_leader` shows both halves.
