# Exact attack records can be marked as lower bounds

**Found by** an independent, model-run test of the fixes to records, answers and restores.

**How it showed.** A record with the right peak, volume and length said `complete: false`. That took a trusted burst 11 s before the flood while another router had a flow cache, or an operator who took over the rule.

**Cause.** Two fixes for records that were short and complete. Windows cannot tell a trusted burst from an earlier pulse, and the ledger does not keep whether a rule once had a rate limit.

**Still open.** The mark is true, only too weak, and the earlier faults were false. Keeping the action in the ledger was tried, and broke the replay of the logs of 0.3.0 and 0.4.0.

**Test.** `regressions/api/exact_records_become_lower_bounds.py` is expected to be wrong.
