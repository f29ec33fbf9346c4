# A router whose datagrams each came from a new port was never followed

**Found by** an independent, model-run test of routers and their export. 400,000 packets read as 8,000.

**Cause.** A stream was followed to a new port only once it had had two datagrams, since routers that are started together have like numbers.

**Fix.** Four datagrams in a row that each carry on the one before are one router. While an IPFIX router's template is unknown, a gap of up to 64 records counts as carrying on.

**Test.** `a_router_whose_datagrams_each_come_from_a_new_port_is_followed` in `crates/collect/exporters/tests/routers/oddities.rs`. Its IPFIX case still failed with exact numbers alone, since a message cannot be counted without its template.
