# A refill changed an hour's peaks

**Found by** an independent, model-run test of the counts.

**How it showed.** After a customer was renamed and a replica refilled, the hour's peak fell from 50,000 to 1,000 packets a second.

**Cause.** The last name to arrive replaced a row's peak, and a refill saves the newest minute first.

**Fix.** Peaks are kept by row and name, so their order does not matter. The hours that earlier releases wrote are made again from their minutes.

**Test.** `an_hours_peaks_keep_each_name_of_a_row_in_whatever_order_its_minutes_came` in crates/shard/archive, and `regressions/counts/refill_changes_peaks.py`.
