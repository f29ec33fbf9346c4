# A small nftables rate limit dropped everything

**Found by** an independent, model-run test of the connectors.

**How it showed.** Under a limit of 10 kbit/s, no packet of 1,400 bytes passed in ten seconds.

**Cause.** The kernel's bucket holds one second's worth, and never passes a longer packet.

**Fix.** A limit of under 1,500 bytes a second gets a burst that makes its bucket that large. A bucket for the 64 KB that receive offload can merge would pass a minute's worth at once under such a limit, so those packets still need a second's worth.

**Cost.** Such a limit passes up to 1,500 bytes at once.

**Tests.** `a_rate_limit_of_under_a_packet_a_second`.
