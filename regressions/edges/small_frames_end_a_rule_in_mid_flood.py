"""A host with a limit of 256 kbit/s gets 700 bare SYNs a second, which in frames of 64 bytes is 1.4 times that. The nftables
edge counts the 40 bytes inside each frame, and sFlow samples behind it.

Right: the load is given as 1.4, and not as 0.88, which would end the rule. The control's limit is in packets.
"""
from agent_rig import *

own_network()
limits = "500,2G" if CONTROL else "1M,256k"
cluster = Cluster(f"customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,{limits}\n", [NFTABLES])
line = Line()
with cluster:
    agent = Agent(cluster)
    for tick, elapsed in rig.ticks(40):
        packets = [ip(stranger(), HOST, 6, tcp(high_port(), 80, SYN, 20), FLOOD) for _ in range(14 * (elapsed >= 12))]
        agent.show_shuffled(line.carry(packets + [web_visitor("198.18.9.9")]))
    rule = cluster.rules().get(HOST + "/32") or broken("no rule")
    print(cluster.run("rules"))
    live = rule["live"]
    finish(live["load"] > 1 and not live["quiet_seconds"], f"the load is {live['load']:.2f}, after {live['quiet_seconds'] or 0} quiet seconds")
