# A record left out a flood's second vector

Found by an independent, model-run test of the answers.

UDP crossed `udp_pps` for 5 s, and TCP then crossed `host_pps` for 15 s. The record had 0.8 M of 12.6 M packets, and was
marked complete.

**Cause.** The recorder knew only the first limit that was crossed.

**Fix.** A second is part of the flood if it is over any chosen limit on the target. Drops name no kind, so they are held
against the first limit and those that cover all that the filter stops. The live load is still a multiple of the first
limit, whose name is shown beside it.

**Tests.** `a_record_has_the_seconds_that_are_over_another_limit` and `regressions/api/record_misses_second_vector.py`.
The open part is `known_issue_the_live_load_shows_a_second_vector`.
