# An nftables rate limit is charged at each pass through prerouting

An independent model-run test of the edges found this. It cannot be decided: without a mark, a second pass is the same frame on the same port as a new packet that enters there. The limit charges it, since a flood must not pass, and the manual gives the setting that avoids it.

Behind two bridges that both call netfilter, a limit of 2 Mbit/s lets almost nothing through. The first pass takes the tokens, and the second drops the packet. The script `edges/rate_limit_is_charged_at_each_pass` plays both of the pair, and that setting.

## A fix that was undone

The base chain set one bit in the mark of packets to rate-limited targets, and limits skipped packets that had it. The two bridges then passed 2.01 Mbit/s. But a mark belongs to the host, and an independent model-run test of the fix found three faults. No release had them.

| the host | what happened | script, which passes without the fix |
| --- | --- | --- |
| It routes by `ip rule fwmark 1`, with no mask. | A limit on one UDP port lost all TCP to the /24, and to its never-block address. | `edges/rate_limit_breaks_policy_routing` |
| It ends a VXLAN tunnel inside the target. | Inner packets inherited the bit, so a limit of 1 Mbit/s passed all 4. | `edges/tunnelled_flood_skips_its_rate_limit` |
| It sets a whole mark between the passes. | The bit was lost, and a limit of 2 Mbit/s again passed 0.02 to 0.04. | none |

The first two are worse than the bug, so floodwall leaves marks alone. A limit for each interface would let the rate through once for each uplink, and a packet's priority does not survive a veth pair.

## Tokens for each later pass, which were undone

A later pass can come only at a VRF, or at a bridge that is joined to another. So the enforcer read the machine's interfaces each second, and gave each of those tokens of its own, but for the oldest of joined bridges. One named set listed them, and a dynamic set for each limit held their tokens.

| tried | outcome |
| --- | --- |
| One limit for each distance from the bridge with the most neighbours. | A packet that crossed three bridges in a row was still charged twice. |
| The later interfaces listed in each rule. | 3,000 rate limits took 20 s to install, against 0.17 s with no later pass. |
| One named set of them. | Those took 1.0 s, and the script passed. |

An independent, model-run test of the last form found two worse bugs on a machine with joined bridges, so it was undone.

- With two rate-limited targets, a restarted enforcer installed nothing more, and a new flood passed whole for 40 s (3 of 3 runs). It replaces the limits that it finds, but a set cannot be deleted while another chain names it, so every batch failed. `edges/restarted_enforcer_blocks_nothing` now guards against that.
- A saved `nft list ruleset` no longer loaded, and the operator's own firewall failed with it. The set is listed by the names of interfaces, which may not exist at boot (2 of 2 runs). A set of tokens that traffic has used is refused with "limit burst must be > 0".

The first could be mended by the order of the batch. The second comes from how nft lists such sets, so another attempt must do without them.

## A named limit for each later pass, which was only measured

Without sets, each rate limit takes a named limit and two rules for each later interface. Such a table was written by a script, for 100 guests' bridges, on a busy machine. With 30 rate limits nft listed it in 0.6 s, and with 300 in 6.3 s. Today's form lists 3,000 in 0.8 s. The enforcer lists its table every second and gives up after 8 s, so one storm would stop it from blocking on the very hosts that the fix is for. It was not built.
