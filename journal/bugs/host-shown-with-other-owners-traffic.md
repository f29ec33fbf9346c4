# A customer's host was shown with its other owner's traffic

An independent, model-run test of the counts found it. In the minute in which a row changed hands, `by=host&customer=bravo` showed 600,000 packets, as exact, for a customer who had 140,000 in all.

**Cause.** A host's row was counted by address, whatever the scope, both in one shard and in the second round that joins a host's parts from several shards.

**Fix.** A search for one customer sees only that customer's cells, in both rounds.

**Test.** `a_customer_is_shown_only_what_it_got_while_it_was_the_owner` in crates/shard/query/tests/truth.rs failed without it. The script is regressions/counts/host_shown_with_other_owners_traffic.py.
