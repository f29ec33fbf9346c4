# A volume counted the drops from before its rule's proof twice

**Found by** an independent, model-run check of clients' records under faults.

**How it showed.** A volume's lower end was 1,213,900 packets where 997,000 were sent, as two machines returned. Five further runs did not show it. A staged case gave 150,000 for 100,000, and is the likely cause.

**Cause.** What was exported before the detection was added to all drops, as if no filter could have stood by then. But a provisional filter can stand on a proof that was never committed, and some routers export what they drop.

**Fix.** The drops from before the detection are summed apart, and are not added to that time's export.

**Test.** `what_a_filter_dropped_ahead_of_its_rules_proof_and_was_exported_counts_once` in `crates/control/attacks`.
