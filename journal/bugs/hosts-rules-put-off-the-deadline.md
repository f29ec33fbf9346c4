# Each host's rule put off its subnet's deadline

**Found by** the project's own [property for that deadline](subnet-waited-past-its-deadline.md), on 3 of 300 further seeds.

**How it showed.** A /24 was at 2 to 10 times its limit, with every host at about 1.2 times its own. Some hosts were proved after two seconds. The rest still flooded the /24 after 2.7 s, and in one run it was blocked after 3.2 s.

**Cause.** The deadline went by the hosts that had no rule. Those alone were under twice the limit, or had begun to arrive later.

**Fix.** Hosts that were proved in the last second still count towards the deadline, provided that none was proved in the 1.6 s before that. An earlier proof shows that the hosts can be proved in time, and that the rest are only unlucky. The hosts with no rule must also have been over the subnet's limit by themselves from the start, so later floods beside them keep their own time.

**Cost.** The interface puts the deadline before the width. Five or eight randomly sampled host floods at 1.8 times a limit worth 20, which take about 2.1 s to prove, now get their busy /24 in 30 of 600 runs, where 13 did. At twice the limit none of 900 did, before or after.

**Test.** `caches::a_subnet_is_stopped_in_time_when_only_some_of_its_hosts_are_proved` was expected to fail, and passes unchanged. The test after it plays the later floods. The property passed seeds 0 to 1,199.

**What failed on the way.** Counting the proved hosts only while they carried under half of the flood mended one seed of the three, at nearly the same cost.

**What is still open** is shown by `known_issue_eight_randomly_sampled_...`.
