# An nftables rate limit was charged at each pass through prerouting

An independent model-run test of the edges found this.

Behind two bridges that both call netfilter, a limit of 2 Mbit/s let almost nothing through. The first pass took the tokens, and the second dropped the packet.

The last rule of the base chain now sets one bit in the mark of packets to rate-limited targets, and limits skip packets that have it. It comes last so that nested limits are all charged in the first pass. A limit for each interface would have let the rate through once for each uplink, and a packet's priority does not survive a veth pair. The cost is that bit of the mark.

The test is the script `edges/rate_limit_is_charged_at_each_pass`.
