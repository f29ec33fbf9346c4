"""An order is refused because the rule "already stops all of this", though that rule spares an inner row which the order would reach.

Input: an nftables edge. acme's /16 drops, and its /26 inside has `rate-limit`. An operator blocks the /24, which spares the /26, and
then adds `--match 'udp src-port 123'`, which applies to a customer's own inner rows. With --control the two commands change places.
Right: the match is taken, and NTP to the /26 is dropped (K17, K27).
"""

from edges_rig import *

own_network()
wire = Wire()
with Cluster("customer,prefix,host_pps,action\nacme,198.18.0.0/16,200k,\nacme,198.18.0.64/26,200k,rate-limit 500M\n", ['{ kind = "nftables" }']) as cluster:
    commands = [[], ["--match", "udp src-port 123"]]
    said = [cluster.run("rules", "add", "198.18.0.0/24", *it) for it in (reversed(commands) if CONTROL else commands)]
    need(lambda: not wire.passes("198.18.0.7"), 10, "the block")
    is_dropped = wait_for(lambda: not wire.passes("198.18.0.70", sport=123), 3)
    finish(is_dropped, f"NTP to the inner row {'is dropped' if is_dropped else 'passes'}; refusals: {[it.strip() for it in said if 'error' in it]}")
