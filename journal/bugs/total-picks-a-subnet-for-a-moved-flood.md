# A total picks a subnet for a flood that has moved

**Found by** an independent, model-run test of the fixes. It is open, and no fix has been tried.

**How it showed.** A flood left a host that had usual traffic, and went to one in another row. The second host's /24 was blocked for 8 of 8 customers. After a pause, the first host was blocked too, 25 s after its flood.

**Cause,** by reading only. `goes_on` counts all of a pick's traffic, in every class. The second host's older traffic is probably folded into its subnet before it is picked.

**Test.** `matches/waiting_pick_outlives_its_flood`, also with `--no-pause`.
