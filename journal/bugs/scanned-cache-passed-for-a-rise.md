# The lags of a scanned cache passed for a rise of the victim's TCP

Found by an independent, model-run test of routers and detection, with real softflowd and a scan every 5 s. About a third of the rules against a plain UDP flood also took steady TCP.

**Cause.** Each record's past was taken to be known as far back as its own lag reached. Behind a scan, the lag depends on when the flow ended. TCP with a long lag was compared with a past that held none of the TCP with a short one.

**Fix.** Lags with no gap of over a second between them are one run, which is known only as far back as its least lag reaches.

**Tests.** `exports::the_many_lags_of_a_scanned_cache_are_no_rise_of_the_hosts_own_protocol` fails without it on a busy collector. On others, [the longer reach](long-flows-had-no-past.md) is enough too. The script is `scanned_cache_rule_takes_innocent_tcp`.

**What the fix broke.** At first a run took in every router's lags, so a prompt router shortened the known past of one that is 700 ms late. The simulator's seed 12007192 then added a flood's UDP to its rule 50 ms past the deadline. Each router now has its own least lag in a run.
