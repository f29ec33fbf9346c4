# Host floods that were stopped got their subnet blocked

**Found by** an independent, model-run test of the core. No release had it.

**How it showed.** Twelve hosts each had a match by length that hit all of its flood. A tenth of the records had several packets, and the /24 then got a rule on all UDP.

**Cause.** A record with an uneven mean is not surely stopped. Each host's share of those was under its own limit, but together they proved a flood on the subnet.

**Fix.** Such a record proves nothing if its mean lies inside an automatic match. Its specimens still count as a leak of that rule, which widens if they are over its own limit.

**Tests.** The two `uneven_means_` tests in `crates/shard/alarm/tests/detection/unsure.rs`, and `regressions/matches/stopped_host_floods_block_their_subnet.py`.
