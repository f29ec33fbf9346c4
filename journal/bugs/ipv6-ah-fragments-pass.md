# Later IPv6 fragments of AH passed an nftables rule on `other`

**Found by** an independent, model-run test of the connectors.

**How it showed.** The rule was `installed`, and every packet of the flood passed.

**Cause.** The kernel finds no protocol in a later fragment whose next header is an extension header, so no test of `meta l4proto` matched.

**Fix.** A rule on `other` also matches later fragments by their own next header.

**Test.** `later_fragments_of_an_extension_header_are_other_traffic` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/ipv6_ah_fragments_pass_nftables.py`.
