# Flow records were shortened when they should not be, and not when they should

**Found by** an independent, model-run test of routers, and two others. Two classes of one tunnel shortened one another. A flood in a flow of 30 days was never blocked. Real softflowd with `active_timeout_s = 1` got 0.7 times a limit blocked.

**Cause.** A flow's key lacked its type of service, VLAN and ICMP type. A length over 2^31 ms was taken for an end before its start before the earlier record was looked up. And twice a timeout of one second leaves no room for a scan in whole seconds.

**Fix.** The key has those fields. The earlier record is looked up first, with lengths that wrap. A flow is cut only if it is also over three seconds longer than its timeout.

**Test.** Three in `crates/collect/exporters/tests/routers/stamps.rs`.

**Left.** The first record that a collector sees of a NetFlow flow of 25 to 50 days still reads as reversed, and makes its window partial.
