# A drain trusted a collector that got only some of an export

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The other collector got no IPv6 records, three datagrams in ten, or only sFlow counters. The drain was accepted, and a flood passed.

**Cause.** A subset passed for a copy, and a collector with no records has no feed to compare.

**Fix.** A copy must not often lack the other's records, and a collector must get nine tenths as many records a second as any other.

**What failed.** Refusing for any steady surplus of single records also refused two whole copies that stamp a few records a millisecond apart.

**Test.** `regressions/ops/drain_trusts_a_thinner_copy.py`, which also takes `lossy` and `counters`.
