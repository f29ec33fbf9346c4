"""A host with a limit of 300 gets 500 SYNs a second from 12 s to 24 s, and 200 bare resets a second from 12 s on. sFlow samples ahead of nftables.
Right: the peak is about 700, and the load under 1 once the SYNs have stopped. The control's resets have ACK."""
from agent_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,host_bps,filter\nacme,198.18.0.0/16,300,2G,protocol\n", [NFTABLES])
line = Line()
with cluster:
    agent = Agent(cluster)
    for _, elapsed in rig.ticks(40):
        flags = [RST | ACK * CONTROL] * 4 + [SYN] * 10 * (12 <= elapsed < 24)
        packets = [ip(stranger(), HOST, 6, tcp(high_port(), 80, it, 20), FLOOD) for it in flags]
        agent.show(packets)
        line.send(packets)
    rule = cluster.rules().get(HOST + "/32") or broken("no rule")
    record = cluster.api("/attacks/" + rule["id"])
    peak, live = record.get("attack", record)["totals"]["peak"]["packets"], rule["live"]
    finish(peak < 800 and live["load"] < 1, f"{rule['matches_text']}: 700 a second have a peak of at least {peak}; 200 of a limit of 300 have a load of {live['load']:.2f}, quiet for {live['quiet_seconds']}")
