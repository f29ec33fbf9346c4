# Resent and filtered copies are misjudged

**Found by** an independent, model-run test of the fixes. It is open, and no fix has been tried.

**How it showed.** After the replicas restarted, windows of two former copies were refused, or complete at half. With a quiet router that is new since 0.6.0. Copies that only single records had linked counted 1.75 times. And sFlow beside a filtered NetFlow copy from another address got 0.75 times a limit blocked.

**Cause,** by reading only. Deltas name an ended group for another minute. Single records add no proofs, so they name no group, and they match an agent's only within one exporter.

**Test.** `exports/former_copies_count_as_one_when_resent`, also with `V=9,9,late,filter,resend` and `V=sflow,9,filter`.
