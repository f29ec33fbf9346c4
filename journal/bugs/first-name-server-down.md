# No connection could be made while the first name server was down

**Found by** an independent, model-run test of stress and long uptime.

**How it showed.** Lookups took five seconds and then succeeded. A restarted collector never connected, and a flood was not blocked.

**Cause.** The 900 ms allowed for a connection covered the lookup too, and no address was remembered.

**Fix.** A lookup runs to its end apart from any dial, and its answer is used until there is a newer one.

**Test.** `a_slow_lookup_is_made_once_and_its_answer_outlasts_an_outage` in `crates/base/process/src/names.rs`. The script is `regressions/stress/first_name_server_down_nothing_reconnects.py`.
