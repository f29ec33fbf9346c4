# A /24 at ten times its limit was never blocked

Found by an independent, model-run test of detection. A carpet whose hosts were at 0.97 of their own limit got no rule and no alert in 30 s. So did one at 0.875
when the /24's ordinary traffic came through a router 15 s late. Hosts at 1.1 times their limit held the /24 for 5 s.

**Cause.** A host was set aside if its rate, plus a standard deviation, would beat chance three seconds from *now*. That moment never came nearer.
And its rate was taken over one "time seen" for the whole /24, which a slow router shortened for ever.

**Fix.** A host's rate goes by the arrival of its own records, and must be enough for a proof within 2.3 s of its *start*. The deviation applies only to
what has yet to come. After one second the host must really have crossed. A router that is too slow to be waited for has no say.

**A fault of the first fix.** It was right for evenly paced export, but under random sampling the unluckiest hosts were released. Fifty hosts at 1.5 times a worth of 50 got their busy /24 blocked in 54 of 100 runs,
and fifty at twice a worth of 20 in 77, where 0.4.0 had none. Now the number of deviations grows with the wide flood's load, and a host that has crossed gets a second more unless what is left is at twice the
wide limit. That made it 0 and 1 of 60. The rest is the price of the deadline. `chance::the_unluckiest_of_many_host_floods_of_low_worth_do_not_get_their_busy_subnet_blocked` holds it.

**Considered and not built.** A deadline for the wide target alone: in a storm some host is always about to be proved, so it would run out and block the subnet.
A rate for each router in true time: one new sample from a slow router makes a host look hundreds of times too fast.

**Tests.** `width::a_carpet_whose_hosts_are_near_their_own_limit_gets_its_subnet_in_time` and `a_carpet_is_blocked_in_time_beside_ordinary_traffic_through_a_router_of_any_lag`
failed before. On real processes, `carpet_just_under_host_limit_missed`, `carpet_missed_beside_late_router` and `subnet_waits_for_slow_host_proofs` now block in 0.45 to 0.6 s.
