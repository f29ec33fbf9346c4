"""A row has a limit of 300 packets a second and lets 200 through. One host gets that rate limit for a UDP flood of 450, and an
operator then drops its port for the whole /24. sFlow samples behind the nftables edge.

Right: the host's figures hold all 450, since the narrowest rule that matches a packet has it. The control has no order.
"""
from agent_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,host_bps,action,filter\nacme,198.18.0.0/16,300,2G,rate-limit 1600k,protocol\n", [NFTABLES])
line = Line()
with cluster:
    agent = Agent(cluster)
    for tick, elapsed in rig.ticks(40):
        packets = [ip(stranger(), HOST, 17, udp(high_port(), 80, 980), FLOOD) for _ in range(9 * (elapsed >= 12))]
        agent.show_shuffled(line.carry(packets + [web_visitor("198.18.9.9")]))
        if tick == 1000 and not CONTROL:
            cluster.add("198.18.0.0/24", matches=["udp dst-port 80"])
    live = (cluster.rules().get(HOST + "/32") or broken("no rule"))["live"]
    print(cluster.run("rules"))
    most = live["offered_at_most"]
    finish(not most or most["packets"] > 400, f"450 packets a second are given as at most {most and most['packets']}, a load of at most {live['load_at_most']}")
