# Host floods blocked their subnet when an sFlow turn was doubted

Found by an independent, model-run test of routers and detection, with real pmacct. Floods on nine hosts got their /24 blocked at about a fifth of the phases of the agent's second.

**Cause.** The first turn proved the /24 and left each host under its limit. The next came early, so it was doubted. Without it the hosts seemed to have stopped, and none was on course.

**Fix.** Doubted traffic counts towards the hosts that may be on course. It still proves nothing.

**Cost.** A carpet that comes with much doubted traffic can wait for its hosts, up to the deadline of 2.6 s.

**Tests.** `exports::host_floods_never_get_their_subnet_though_most_of_an_early_turn_is_doubted` fails without it. The script is `sfprobe_host_floods_block_subnet`.
