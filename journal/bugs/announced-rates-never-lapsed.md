# An announced rate was never forgotten

**Found by** an independent, model-run test of routers and their export. A replaced sampler left a router with no rate and no block. An interface's withdrawn rate made 100,000 packets read 400,000, and blocked them.

**Cause.** No record takes a rate back, and the table only ever grew. The same held for timeouts.

**Fix.** An announcement lapses when it has missed three and a half of its own turns, while another has been repeated three times (`flow/src/heard.rs`). Rows of one table share their pace. One whose pace is unknown, and that has no such neighbour, is taken to come every half hour. A lapse counts as a change of rate, so the windows around it are partial.

**Test.** `crates/collect/flow/tests/decode/announcements.rs`.

**Left.** Until the lapse the old rate holds, since a lost datagram looks the same. That is 35 s with options every 10 s, and a denser rate can block innocent traffic meanwhile. Going by the count of other announcements alone would drop a slow table beside a fast one.
