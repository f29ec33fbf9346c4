# A rate that is heard on an empty disk passes for a change

**Found by** an independent, model-run test of the fixes. 0.6.0 does not have it, since it compares no rates and blocks by replaced ones.

**How it shows.** A router sends two monitors with different rates to two collectors. While one is down, the other is replaced. The first then forgets its unchanged rate, and a flood at five times the limit passes until the next announcement. The same follows if the second collector first hears its monitor just as a pause of the first's export ends, although the first has had its rate announced again.

**Cause.** A collector [dates a rate](rate-that-always-differed.md) by when it first heard it, so another takes that for a change. A repeated announcement moves no date.

**A fix that was undone.** The replaced collector took the date from the replicas' copy of its earlier roster. That mended the first case. But a rate that had been changed and changed back then kept its old date. A collector that knew only the rate in between blocked half a limit, and gave complete windows that were four times too high, in 4 of 4 runs of another independent, model-run test. A false block is worse than partial windows with a warning.

**Two more that were undone.** Each mended one of the cases, and each gave a false block in a further independent, model-run test, which the code before it did not.

| attempt | what it broke |
| --- | --- |
| A collector kept its rates if the router had announced all of them again since its silence. | It had missed a rate that was added in a cut, or the repeat was old and had waited on the path. Half a limit was blocked in 6 of 6 runs, and complete windows were four times too high in four. |
| A rate on an empty disk kept its date if other collectors' rates had already differed while it held. | They also differ while one collector has not been told yet. After a change, its reversal and two outages, half a limit was blocked in 3 of 3 runs. |

**Fix.** No rate is forgotten, and records get [the lower of two](../rival-rates.md).

**Tests.** `exports/unchanged_rate_is_forgotten`, `exports/second_destination_voids_a_rate` and `two_samplers_equal_a_change_between_announcements_which_gets_the_lower_rate`.
