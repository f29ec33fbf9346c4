# A new leader forgot a hook's setbacks

An independent, model-run test of edges, hooks and alerts found this.

It called 3.4 s after a `Retry-After` of an hour, and `status` stopped naming a hook whose ban had been given up.

Both were kept only in the leader's memory.

The ledger now has each, with the time until which it counts.

The scripts are `edges/failover_forgets_retry_after` and `edges/failover_forgets_a_failed_ban`.
