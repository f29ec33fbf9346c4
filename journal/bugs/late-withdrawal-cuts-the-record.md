# A withdrawal that commits late cuts its record short

**Found by** an independent, model-run check of clients' records under faults.

**How it showed.** A withdrawal waited 25 s for its commit. The filter stood for 29 s, and its record ended after 3.

**Cause.** The ledger dates an end when it is proposed, and the recorder takes it to commit within three seconds.

**Fix.** It is still open. Controllers cannot each date the end as they apply it, since the earlier of two ends stands and a replayed log has no such time. The leader would have to commit the true end in a second entry.

**Test.** `regressions/history/late_withdrawal_cuts_the_record.py` is expected to fail.
