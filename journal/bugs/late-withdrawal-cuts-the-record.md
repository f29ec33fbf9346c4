# A withdrawal that commits late cuts its record short

**Found by** an independent, model-run check of clients' records under faults.

**How it showed.** A withdrawal waited 25 s for its commit. The filter stood for 29 s, and its record ended after 3. In the same run, two controllers' sums for that incident were 15 million packets under its records'.

**Cause.** The ledger dates an end when it is proposed, and the recorder takes it to commit within three seconds. Controllers had saved different numbers of the seconds after that end, and none takes such seconds from another.

**Fix.** A controller that learns of an end over two seconds after its date asks whether any edge has heard of it. If none has, the filter stood until then, and the leader commits that time ahead of its next decisions. The rule's history and its record then end there, and the target's next record begins there. Of two copies with the same proposed end, the one that was moved stands.

Each controller could have dated the end by itself, but a replayed log has no such time, and the next record would have held the same seconds. Committing every end twice would have moved prompt ends too, whenever the leader died between the two entries.

At first, hooks and a leader that heard no edge [kept the time of the request](late-end-with-no-edge-heard.md).

**Test.** `regressions/history/late_withdrawal_cuts_the_record.py`, `an_end_is_dated_by_its_late_commit` and `a_record_lasts_until_its_rules_end_was_committed`.
