"""800 packets a second of UDP from port 0 go to a host with a limit of 300, in a row that is blackholed above 1,300. An sFlow agent
samples them ahead of an nftables edge. A BGP edge can blackhole.

Right: the host is never blackholed, and the record's peak is about 900 with its usual traffic. The control sends from port 7.
"""
from agent_rig import *

own_network()
rows = "customer,prefix,host_pps,host_bps,blackhole_pps\nacme,198.18.0.0/16,300,2G,1300\n"
cluster = Cluster(rows, [NFTABLES, bgp_edge(more="flowspec = {}, exports_discarded = true, " + BLACKHOLE)])
line, (_, peer) = Line(), cluster.gobgp()
with cluster:
    need(lambda: peer.is_up, 60, "the session")
    agent, blackholed = Agent(cluster), []
    for _, elapsed in rig.ticks(40):
        packets = [web_visitor() for _ in range(2)]
        packets += [ip(stranger(), HOST, 17, udp(7 * CONTROL, high_port(), random.randrange(40, 900)), FLOOD) for _ in range(16 * (elapsed >= 12))]
        agent.show(packets)
        line.send(packets)
        blackholed += [elapsed - 12] * bool(peer.unicast())
    rule = cluster.rules().get(HOST + "/32") or broken("no rule")
    record = cluster.api("/attacks/" + rule["id"])
    peak = record.get("attack", record)["totals"]["peak"]["packets"]
    print(cluster.run("attacks", "show", rule["id"]))
    finish(peak < 1100 and not blackholed, f"900 packets a second are recorded as a peak of at least {peak}, and the host was "
           + (f"blackholed {blackholed[0]:.0f} s into the flood" if blackholed else "not blackholed"))
