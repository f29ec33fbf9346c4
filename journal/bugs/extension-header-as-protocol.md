# An IPv6 extension header was taken for a protocol

An independent, model-run test of routers, edges and hooks exported an IPv6 flood with protocol 44 or 60, as a router does that stops at
the first extension header. Its rule was `installed` on `other`, and nftables and FlowSpec matched none of it.

**Cause.** Edges match the header behind the extensions. Packet samples already took 0, 43, 44 and 60 as unknown, but flow
records took only 0.

**Fix.** One function now says whether a protocol is unknown, and such a flood is blocked in all six. The same mistake was in two
more places: templates that hold both address families, and a cut packet sample that is completed from the exporter's own fields.

**Tests.** `an_ipv6_extension_header_is_no_protocol` in `crates/collect/flow/tests/decode/fields.rs` failed before.
`regressions/routers/ipv6_extension_header_as_protocol.py` shows it on real processes.
