# The padding after a bare IPv6 header was read as ports

**Found by** an independent model-run test with real packets, an sFlow agent and an nftables edge.

**How it showed.** A flood of 40-byte IPv6 headers that name UDP got the match `udp src-port 0`. All of it passed for good, while the rule said `installed` and no problem was listed.

**Cause.** A payload length of zero was always taken for a jumbogram or an offloaded packet, so the rest of the frame was its payload. Here that was Ethernet's padding.

**Fix.** Zero stands for a long packet only if the frame is longer than link headers and padding can make it. Otherwise the packet has no ports, as its IPv4 twin has none, and no match rests on them. It costs one comparison for each sampled packet.

**Tests.** `padding_after_a_bare_ipv6_header_is_no_ports_but_an_offloaded_packet_has_its_own` fails without the fix.
