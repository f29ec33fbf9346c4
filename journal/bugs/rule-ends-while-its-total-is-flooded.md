# A host's rule ended while its drops kept the customer's total under its limit

**Found by** an independent, model-run test of customers' totals.

**How it showed.** Two hosts got 2.8 times their own limit, and then sagged to 0.8 times it, which was still 1.67 times their customer's total. After 60 s both rules ended (8 of 8). The total then picked the same hosts, with whole `udp` in place of their matches. Meanwhile the flood passed for 0.1 s where drops were exported, for 0.75 s where they were not, and for a whole timeout behind a flow cache.

**Cause.** Only a rule that was picked for a total was judged with that total. Nothing asked whether the total would be over once another of the customer's rules had gone.

**What failed.** Every automatic rule of the customer was judged with the total. That held the host's rule, but two tests of the opposite fault failed. A host whose flood had ended stayed blocked for as long as other hosts' floods held the total over. And a silent router that had carried none of a host's flood held its rule.

**Fix.** The controllers ask a total's home for its readings while the customer has automatic rules and no picks. Once a second they take the rules that are quiet by their own limits, and add what each surely stops to the rest of the customer, lightest first. Those that do not fit under the total start their count again. Only lower bounds are used, so no doubt holds a rule this way.

What a rule stops may be its target's usual traffic. So the rest is taken at its least mean over five seconds since the customer's rules began, or since one of them ended. The usual traffic fitted beside that, or the total would have had picks. Traffic that does not fit is therefore more than the usual, and a flood that rises elsewhere later holds nothing.

**Cost.** A customer with a total is watched and read at its home for as long as it has an automatic rule, as one with picks already was. Each controller passes over its rules once more each second. Neither was measured. There is one new message.

If a flood on others begins with the host's, outlasts it, and stays just under the total, usual traffic that the host's rule hits can keep that rule meanwhile. The total is then really over with that traffic, but it would have picked the other flood.

**Tests.** `a_hosts_own_rule_stays_while_its_drops_would_put_the_total_over` and `matches/rule_ends_while_its_total_is_flooded` failed before. The script needs a steady sender, so it is timed. The tests after the first in `lifecycle/totals.rs` hold the opposite side.

## What remains

The rule still ends, and the total then picks its host, in three cases:

- The total has picks. They may leave 0.98 times the limit, so the rest says nothing of what was usual. `known_issue_a_hosts_own_rule_stays_for_a_total_that_has_picks` shows it.
- A router or collector has been silent since the rule began, so the rest is not known.
- The flood would fit beside the least rest, and the rest has risen since.
