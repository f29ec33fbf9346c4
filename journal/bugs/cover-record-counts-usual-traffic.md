# A cover's record takes its neighbours' usual traffic for the flood

**Found by** an independent, model-run test of detection and attack records.

**How it showed.** Two hosts got 12 million UDP packets in 20 s, and shared a cover. Forty other hosts inside it had steady TCP, each at a tenth of the host limit, which the cover did not match. The record said at least 87 s and 46.8 million packets, and grew for as long as the cover stood. `rules` showed four times the limit beside its quiet seconds. That happened in 2 of 2 runs.

**Cause.** `TargetLimits::of` applies the limit that was crossed, which is a host's, to the cover's whole target.

**Fix.** A host's limit applies to [the cover's busiest host](../floods-inside-wide-rules.md).

**Tests.** `a_covers_hosts_do_not_add_up_to_a_flood` and `api/cover_record_counts_usual_traffic`.
