# A replica that had been cut off got a /24 blocked for floods that had their own rules

**Found by** an independent, model-run test of the core.

**How it showed.** A site lost its link while twenty hosts of a /24 were flooded, a fifth of it through that site. The majority blocked the hosts. Within a second of the site's return, the whole /24 was blocked. Version 0.4.0 did the same.

**Cause.** The replica saw each host under its limit and heard of no rule, so it proved a carpet. A proof did not say which rules it had taken into account, and the replica went on repeating it for ten seconds after it had learned of them. The site's controller also counted as in touch from the leader's first heartbeat, and sent the filter before it had applied what it had missed.

**Fix.** Proofs carry the version of the replica's rule set. A controller drops a wide proof if the replica had missed a narrower rule that is over half a second old. The replica proves any flood that is left once it has that rule, so one that is over half a second behind in a storm blocks a wide target later. Once a rule has come inside a target, the replica repeats that target's proof only if it can make it again. A controller that was out of touch sends no filter until it holds all that is committed, and judges anew what it had sent into the cut. In the first seconds of a cut a controller must still send filters, as in a failover, so that case stays a known issue.

**Test.** `a_wide_proof_blocks_nothing_if_its_replica_has_missed_rules_inside_it` and `a_wide_proof_is_not_repeated_once_new_rules_inside_it_explain_it`, with `a_controller_that_returns_from_a_cut_sends_no_filter_until_it_has_what_it_missed` and `a_controller_that_has_lost_touch_judges_anew_what_it_sent_into_the_cut`, which failed before, and `returning_site_blocks_subnet.py` and `cut_off_replica_blocks_subnet.py` in `regressions/history/`.

**What failed on the way.** The first mend left the controller's part out, and the site's script was still wrong. The second dropped a proof only if the missed rules' first proofs added up to it. An independent, model-run test showed that those are barely over the limit, whatever a flood's size: `regressions/history/returning_site_blocks_subnet_for_weak_shares.py`. A replica that proves no wide target while it is out of touch would not have been enough. It takes a second or two to notice a cut, and what it sends meanwhile arrives when the cut heals.
