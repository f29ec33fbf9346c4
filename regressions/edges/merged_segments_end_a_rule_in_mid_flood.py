"""A host with a limit of 600 packets a second gets 1,500, in trains of ten TCP segments. The nftables edge's device has receive offload,
so its counters take a train for one packet. A switch behind the edge samples what passes, as segments again.

Right: the rule stays while the flood goes on. The control's device has no receive offload.
"""
from agent_rig import *


def segment(src, port, number):
    body = tcp(port, 80, ACK, 1480, seq=1 + 1460 * number)
    words = struct.unpack("!16H", rig.packed(src) + rig.packed(HOST) + struct.pack("!HH", 6, len(body)) + body[:20])
    return ip(src, HOST, 6, body[:16] + struct.pack("!H", 0xFFFF - sum(words) % 0xFFFF) + body[18:], FLOOD, ident=number)


own_network()
cluster = Cluster("customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,600,2G\n", [NFTABLES])
line = Line(polled=not CONTROL)
if not CONTROL:
    sh("unshare", "--mount", "sh", "-c", "mount -t sysfs none /sys && echo 300000 > /sys/class/net/outside/gro_flush_timeout")
with cluster:
    agent = Agent(cluster)
    for tick, elapsed in rig.ticks(90):
        trains = [(stranger(), high_port()) for _ in range(3 * (elapsed >= 12))]
        packets = [segment(*train, number) for train in trains for number in range(10)] + [web_visitor("198.18.9.9") for _ in range(2)]
        agent.show_shuffled(line.carry(packets))
        if tick == 2000:
            first = cluster.rules().get(HOST + "/32") or broken("no rule")
            print(cluster.run("rules"))
    ended = [it["ended_because"] for it in cluster.api("/rules/history")["rules"]]
    finish(not ended, f"at 2.5 times its limit, the flood's load was given as at most {first['live']['load_at_most']}; rules that ended: {ended}")
