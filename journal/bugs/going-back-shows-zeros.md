# After going back to 0.3.0, history read as complete zeros

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Version 0.3.0 was started on replicas' folders that a newer version had written. It gave a customer's 6,000 records as a complete zero.

**Cause.** The archive's index changed while its format stamp did not, so the old version opened the file and found no entry.

**Fix.** The archive has format 2. A file of format 1 opens as before and is stamped anew, after which 0.3.0 and 0.4.0 refuse it and leave it whole. A folder that only 0.4.0 has written cannot be helped.

**Test.** `an_older_format_that_opens_is_refused_by_its_own_version_afterwards` in crates/base/node/tests/cluster/disk.rs, and `regressions/ops/going_back_shows_complete_zeros.py`.
