"""An incident of alerts says "not blocked" and no drops of a flood that an operator blocked, and the new rule loses the alert's sources.

Input: two hosts in alert-only rows have web traffic, and each gets 1,000 packets a second of NTP. An sFlow agent samples what passes an
nftables edge. An operator blocks NTP on one host, and on the other's subnet. With --control the operator blocks two idle hosts.

Right: each incident has the drops that the kernel made. The host's has one attack, which is blocked, comes from port 123, and has
about the volume that was sent.
"""
from agent_rig import *

OTHER = "198.19.0.7"
own_network()
cluster = Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,300,yes\nbolt,198.19.0.0/16,300,yes\n", [NFTABLES])
line, sent, dropped, is_ordered = Line(), 0, 0, False
with cluster:
    agent = Agent(cluster)
    # A subnet's seconds are saved up to twenty seconds later.
    for _, elapsed in rig.ticks(58):
        count = 20 * (12 <= elapsed < 32)
        flood = [ip(stranger(), host, 17, udp(123, high_port(), 448), FLOOD) for host in (HOST, OTHER) for _ in range(count)]
        passed = line.carry(flood + [web_visitor(host) for host in (HOST, OTHER)])
        agent.show_shuffled([it for it in passed if it[0] >> 4 == 4])
        sent, dropped = sent + count, dropped + (len(flood) - sum(it[8] + 1 == FLOOD for it in passed)) / 2
        if elapsed > 22 and not is_ordered:
            is_ordered = True
            targets = ["198.18.9.9", "198.19.9.9"] if CONTROL else [HOST, "198.19.0.0/24"]
            threading.Thread(target=lambda all=targets: [cluster.add(it, matches=["udp src-port 123"]) for it in all]).start()
    listed = {it["customer"]: it for it in cluster.api("/incidents")["incidents"]}
    len(listed) == 2 or broken(f"the incidents are {listed}")
    own, wider = (cluster.api("/incidents/" + listed[name]["id"]) for name in ("acme", "bolt"))
    drops = [it["summary"]["dropped"]["at_least"]["packets"] for it in (own, wider, *listed.values())]
    outcomes, volume = [it["outcome"] for it in own["attacks"]], own["summary"]["volume"]["at_least"]["packets"]
    ports = [it["key"] for it in cluster.api("/attacks/" + own["largest"])["source_ports"]]
    print(cluster.run("attacks"))
    finish(outcomes == ["not_blocked" if CONTROL else "blocked"] and all(0.8 * dropped <= it <= 1.2 * dropped for it in drops)
           and ports == ["123"] and 0.8 * sent <= volume <= 1.15 * sent,
           f"{outcomes} from ports {ports}; drops of {drops}, of {dropped:.0f}; a volume of {volume}, of {sent}")
