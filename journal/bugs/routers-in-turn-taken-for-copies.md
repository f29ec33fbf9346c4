# Routers that see the same senders in turn were taken for copies

**Found by** the checker's `surges --seed 60101` and `staged-fleet --seed 60602`.

**How it showed.** Complete windows were 12% low, routers of one collector were "handed over", and undisturbed windows said that "deltas are missing".

**Cause.** The checker's routers take their records from one table, so an sFlow agent repeats a NetFlow router's IPv4 records 1.3 or 16.7 s later. Their times cannot be compared, so order alone linked them. The earlier one was then left out as a copy before any of its records had been looked for. Other pairs shared a series by chance. Any link, however brief, made replicas refuse whole deltas in which both routers were summed.

**Fix.** A delayed copy matches once both exports have been heard for as long as its delay. So order links no two that had the chance for five seconds longer, with no loss, and did not. A link by order completes no window until records have been compared. Sums and parcels wait up to 5 s for a new link between old strangers to lapse, and then count.

Letting a third router end any link with under 400 proofs was tried, and got true copies blocked. So did letting it bar only new links, which was [undone](shared-scan-made-copies-add-up.md).

**Cost.** Undeclared exports in two formats and from two addresses add up if they first differ, and then become copies over a second apart. They send the same bytes as those two routers, and the alert for like records names them. A collector that sheds load hides the evidence, so such routers can still be linked then, and their windows are partial.

**Tests.** `crates/collect/collector/tests/streams/replays.rs`.

**What remains.** On four shared cores, `surges` had 33 low answers before these changes and none after them, while a third router could still bar a link. Its collector was short of time in both runs, and a window of the first surge still had "deltas are missing". Both passed with those seeds in [the final check](../final-check-0.7.0.md).
