# An nftables rate limit is charged at each pass through prerouting

An independent model-run test of the edges found this.

Behind two bridges that both call netfilter, a limit of 2 Mbit/s lets almost nothing through. The first pass takes the tokens, and the second drops the packet. The script `edges/rate_limit_is_charged_at_each_pass` shows it.

## A fix that was undone

The base chain set one bit in the mark of packets to rate-limited targets, and limits skipped packets that had it. The two bridges then passed 2.01 Mbit/s. But a mark belongs to the host, and an independent model-run test of the fix found three faults. No release had them.

| the host | what happened | script, which passes without the fix |
| --- | --- | --- |
| It routes by `ip rule fwmark 1`, with no mask. | A limit on one UDP port lost all TCP to the /24, and to its never-block address. | `edges/rate_limit_breaks_policy_routing` |
| It ends a VXLAN tunnel inside the target. | Inner packets inherited the bit, so a limit of 1 Mbit/s passed all 4. | `edges/tunnelled_flood_skips_its_rate_limit` |
| It sets a whole mark between the passes. | The bit was lost, and a limit of 2 Mbit/s again passed 0.02 to 0.04. | none |

The first two are worse than the bug, so floodwall leaves marks alone. A limit for each interface would let the rate through once for each uplink, and a packet's priority does not survive a veth pair.

## The fix

While it has a rate limit, the enforcer reads the machine's interfaces each second. A later pass can come only at a VRF, or at a bridge that is joined to another. Each of those has tokens of its own, but for the oldest of joined bridges. Every pass is still limited, and uplinks that are not joined still share one rate.

| tried on the way | outcome |
| --- | --- |
| One limit for each distance from the bridge with the most neighbours. | A packet that crossed three bridges in a row was still charged twice, as one between two guests would be. |
| The later interfaces listed in each rule. | 3,000 rate limits took 20 s to install. With one named set they take 1.0 s. |

**Cost.** Those 3,000 take 0.17 s on a machine with no later pass, whose rules are as before. A flood that enters by several VRFs or joined bridges, and crosses none in common, gets the rate at each. Where `ip` is missing, every pass is charged to one limit, as before.

**Tests.** `a_packet_that_passes_three_joined_bridges_needs_a_rate_limits_tokens_only_once`, and the script. VRFs have only a unit test, since the kernel that ran the tests has none.
