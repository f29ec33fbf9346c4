# A rate that was heard on an empty disk passed for a change

**Found by** an independent, model-run test of the fixes. 0.6.0 does not have it, since it compares no rates and blocks by replaced ones.

**How it showed.** A router sent two monitors with different rates to two collectors. While one was down, the other was replaced. The first then forgot its unchanged rate, and a flood at five times the limit passed until the next announcement.

**Cause.** A collector [dated a rate](rate-that-always-differed.md) by when it first heard it, so another took that for a change.

**A fix that was undone.** The replaced collector always took the date from the replicas' copy of its earlier roster. But a rate that had been changed and changed back then kept its old date. A collector that knew only the rate in between blocked half a limit, and gave complete windows that were four times too high, in 4 of 4 runs of another independent, model-run test.

**Fix.** The two cases differ in whether both rates held at once. So a rate keeps its former date only if the other rosters have different rates for its domain, and all of those date from before the copy last knew it to hold. With no such evidence it is new, and so is any rate that follows another in the same run. A collector sends its roster again when another begins to differ from it, so that the copy is late enough to show this.

**Cost.** That is one more roster from each collector whose rates differ from a new one. A replaced collector can now be as wrong as one that kept its disk, but only if an older, different rate is on record: neither sees a change and its reversal that no other node has heard of. A collector that has no earlier roster at all still makes a different rate new, since a change looks the same.

**Tests.** `a_rate_is_no_newer_for_being_heard_on_an_empty_disk` and `exports/unchanged_rate_is_forgotten` fail without the fix. `a_rate_that_is_changed_back_is_new_to_a_collector_that_missed_it` and `a_rate_that_follows_another_on_an_empty_disk_is_a_change` hold the other side.
