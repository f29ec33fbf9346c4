# A ninth match dropped the victim's whole service

**Found by** an independent, model-run test of matches.

**How it showed.** After eight reflections, a SYN flood made a web server's rule `tcp; udp`. Such a rule kept the `collateral` of its narrower matches. Nine kinds at once gave a rule of nine matches, where eight are allowed.

**Cause.** More than eight signatures gave way to their whole protocols, or in a first rule to no fingerprint at all.

**Fix.** The signatures with the nearest source ports share a range until eight are left. That always fits, and hits all that the signatures did. Its `collateral` is null. An edge that is short of routes takes all UDP for such a rule.

**Test.** `a_ninth_signature_costs_the_service_nothing` in `crates/shard/alarm/tests/detection/unsure.rs`.
