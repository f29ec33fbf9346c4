# A total picked a subnet for a flood that had moved

**Found by** an independent, model-run test of the fixes.

**How it showed.** A flood left a host that had usual traffic, and went to one in another row. The second host's /24 was blocked for 8 of 8 customers. After a pause, the first host was blocked too, 25 s after its flood.

**Cause.** The second flood left the total only just over its limit, and took seconds to prove. By then the host's older traffic had been folded into its subnet's past, since only a host's own limit earned it a past of its own. And a waiting pick was renewed by half of its last traffic, in every class.

**Fix.** A host or subnet also keeps its own past if it has a sixteenth of its log and about a hundredth of its customer's total. A pick is renewed only by half of its peak in the classes that it would block. Half of its last traffic in those was tried first, and failed in one of two runs, since the flood's last second lowered that measure.

With that alone, an independent model-run test had three picks fade and lapse together, since none was needed by itself, and a steady row was then picked for 5 of 5 customers. So faded picks are let go one by one, the lightest first, while the total can do without them. `waiting_picks_that_fade_together` tests that.

**Cost.** A log in a row with a total is summed twice as it is folded, and can have sixteen more pasts at each level. A host whose usual traffic in the picked classes is larger than its flood kept its waiting pick while the total was flooded, until there were [picks that are a function of the traffic](../picks-from-traffic.md).

**Tests.** `a_flood_that_moves_to_another_row_and_is_slow_to_prove_gets_only_its_host_blocked`, `a_waiting_pick_is_not_kept_by_its_hosts_usual_traffic`, and `matches/waiting_pick_outlives_its_flood`, also with `--no-pause`.
