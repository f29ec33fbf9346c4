# Two counters from one socket passed for one stream

**Found by** the developer who made two copies at one collector count once, and left with a test that was expected to fail.

**How it showed.** Two exports of the same records from one socket, with near numbers and their own packing, counted twice for up
to 4 s, or for good. Traffic at 0.75 times a limit was blocked. Two routers behind one socket were likewise one stream.

**Cause.** A number within 4,096 datagrams of a stream's passed for reordering, until it had been out of turn for 2 s.

**Fix.** Each stream follows its two latest unbroken runs of numbers (`crates/collect/exporters/src/twins.rs`). Once they have taken over from
each other six times, the lower gets a stream of its own as soon as it repeats a number of the other, or is sent after a higher one.
The replicas then decide whether the two are copies.

**Two inputs that cannot be told apart** for up to a second, in IPFIX, whose headers have whole seconds: this, and one stream whose
path has just become quicker. Meanwhile the lower counter's records are counted in partial windows, and are no evidence.

**What remains.** Three or more near counters in one socket are not parted by this.

**Tests.** `copies_from_one_socket_count_once_though_their_numbers_are_near_...` and `two_routers_behind_one_socket_add_up_...` in
`crates/collect/collector/tests/streams/copies.rs`. The first was expected to fail before.
