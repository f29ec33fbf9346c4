# A subnet's record took in a host's flood

**Found by** an independent, model-run test of earlier fixes to attack records.

**How it showed.** A carpet of 600 kpps was recorded with a peak of 5.6 Mpps, as complete, after one follower was cut off for 12 s or restarted.

**Cause.** A window is read less the narrower attacks that the controller knows of. One that was cut off had not heard of the host's, and one that had restarted forgot an ended one at once. The first case came with reading rules from windows.

**Fix.** A wide rule goes by its readings, and a window only says whether they are whole. A wide alert reads its unsaved seconds again when it hears of a narrower attack. An ended attack is left out for as long as its windows are kept.

**Test.** `a_subnets_record_leaves_out_a_hosts_flood_that_its_controller_hears_of_late` and `a_subnets_alert_leaves_out_a_hosts_flood_that_ended_before_a_restart`, both seen to fail first. `subnets_record_takes_in_a_hosts_flood.py` and `restart_puts_a_hosts_flood_in_its_subnets_alert.py` in `regressions/history/` are right.
