# An earlier owner's record took the next owner's drops

Found by an independent, model-run test of the core.

A follower was cut off from the leader for 12 s, across a reload that gave a flooded target to another customer. The first
owner's record had 13.8 M drops, where the truth was 7.8 M.

**Cause.** Running sums were kept if the news of an end came within five seconds. That is right for the end of a rule, whose
last drops are its own, but not for a change of hands.

**Fix.** A controller that has added any of the next owner's drops falls back to the sums that it had saved, and marks the
seconds since then as incomplete. The other controllers' records fill them in.

**Tests.** `an_earlier_owners_record_has_none_of_the_next_owners_drops` and
`regressions/history/cut_link_gives_drops_to_earlier_owner.py`. Its cut lasts 10 s, since one of 12 s did not always show the bug.
