# A rate that was announced in a domain of its own was lost for good

**Found by** an independent, model-run test of routers and their export. Records counted as nothing, and no flood was blocked.

**Cause.** A domain lends its rate only if it sends no flows. Options data that came before its template passed for flows, for ever. And a line card that had restarted no longer had the boot time of the options' domain.

**Fix.** An unread set is held against a domain only until that template turns out to be options. A domain on the same socket lends whatever its boot time, as it already did for IPFIX, unless two routers are known to share that socket.

**Test.** The last two in `crates/collect/flow/tests/decode/announcements.rs`.
