# A host's rule ends while its drops keep the customer's total under its limit

**Found by** an independent, model-run test of customers' totals.

**How it showed.** Two hosts got 2.8 times their own limit, and then sagged to 0.8 times it, which was still 1.67 times their customer's total. After 60 s both rules ended (8 of 8). The total then picked the same hosts, with whole `udp` in place of their matches. Meanwhile the flood passed for 0.1 s where drops were exported, for 0.75 s where they were not, and for a whole timeout behind a flow cache.

**Cause.** Only a rule that was picked for a total is judged with that total. Nothing asks whether the total would be over once another of the customer's rules has gone.

**What was tried.** Every automatic rule of the customer was judged with the total. That held the host's rule, but two tests of the opposite fault failed. A host whose flood had ended stayed blocked for as long as other hosts' floods held the total over. And a silent router that had carried none of a host's flood held its rule.

**A fix that was undone.** A narrower form held a rule only if what it surely stopped in a second put the customer's least rest over the total. That kept the flood's rule. But an independent, model-run test of it gave one host usual traffic at 0.8 times the total, sampled at random. Chance put one second a minute over, so 12 of 12 rules outlasted their floods by 150 s and more, and dropped that service. A later flood elsewhere also held a rule, once another rule had ended or the controllers had restarted (7 of 7).

**Fix.** A rule that is quiet by its own limits, and still hits a twentieth of its customer's total, has that total read. A second is not quiet if the rest is under the total and the rules' hits lift it over, both in that second and on the mean of the last twenty. At a worth of 100, that mean is ten standard deviations from a service at 0.8. Of several rules the lightest go first. A total that is over anyway holds none, since it picks its own targets. The first plan was to make the rule the total's when its minute ended, which needs a new command in the log and gains nothing more.

**Tests.** `a_hosts_own_rule_stays_while_its_drops_would_put_the_total_over`, the three tests after it, and `matches/rule_ends_while_its_total_is_flooded`.
