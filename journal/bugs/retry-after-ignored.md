# `Retry-After` was ignored

**Found by** an independent, model-run test of the edges.

**How it showed.** A stand-in for Slack asked for 30 s, and got five posts meanwhile.

**Cause.** Only the answer's status was kept.

**Fix.** A wait given in seconds is kept to, up to an hour.

**Test.** `a_receiver_is_left_alone_for_as_long_as_it_asks_and_every_controller_lists_it_meanwhile` in `crates/front/floodwall/tests/hooks.rs`. The script is `regressions/edges/slack_retry_after_is_ignored.py`.
