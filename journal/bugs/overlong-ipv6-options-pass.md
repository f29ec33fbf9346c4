# An IPv6 flood with an overlong options header passes its rule

**Found by** an independent, model-run test of the connectors.

**How it showed.** sFlow sampled IPv6 packets whose destination options header was longer than the packet. Their rule was widened to `udp,other`, and the whole flood still passed nftables, in every run. A problem was listed.

**Cause.** nftables finds no protocol in a broken chain of extension headers, so no match on one protocol hits such a packet. Only a drop of all six protocols is unconditional, and the widening stops short of that. The collector believes the next header of an extension header that overruns the packet.

**Fix.** A chain that matches `other` ends with the same action for whatever has no protocol.

**Tests.** `matches/ipv6_with_overlong_options_passes`.
