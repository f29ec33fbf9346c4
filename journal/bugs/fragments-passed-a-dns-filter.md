# Fragments passed a `dns` filter

An independent, model-run test of routers, edges and hooks sent 4,000-byte DNS answers past real pmacct and a real nftables edge.
The rule was `installed`, and three quarters of the flood were forwarded to its end.

**Cause.** pmacct tracks fragments, and reports the later ones under their datagram's ports. All of the flood seemed to be `dns`,
so the rule never widened. No edge can match a port in a later fragment.

**Fix.** A flow record of a reflection that averages 640 bytes a packet or more needs `fragment` as well as its own signature.
A datagram's fragments average at least half of the path's largest packet, which is taken to be 1,280 bytes or more. sFlow shows each
packet's own header, and is left as it was.

Adding `fragment` to every reflection would drop the victim's innocent fragments for an NTP flood of small packets.

**What remained.** Fragments that are cut much smaller still passed, which was [fixed later](flow-caches-blur-a-flood.md) for pmacct.

**Tests.** `a_reflection_brings_fragments_along_if_its_records_may_hide_them` in `crates/collect/collector/tests/streams/fragments.rs`
failed before. `regressions/routers/pmacct_fragments_pass_the_filter.py` shows it on real processes.
