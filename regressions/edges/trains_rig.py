"""A flood of small TCP segments at an nftables edge."""

from agent_rig import *

DATA, PPS, ONSET = 40, 1500, 12


def segment(src, port, number):
    body = tcp(port, 80, ACK, 20 + DATA, seq=1 + DATA * number)
    words = struct.unpack("!16H", rig.packed(src) + rig.packed(HOST) + struct.pack("!HH", 6, len(body)) + body[:20])
    return ip(src, HOST, 6, body[:16] + struct.pack("!H", 0xFFFF - sum(words) % 0xFFFF) + body[18:], FLOOD, ident=number)


def play_trains(seconds):
    """Returns the flood's packets that passed in each second, and why each rule ended."""
    own_network()
    cluster = Cluster("customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,600,2G\n", [NFTABLES])
    line = Line(polled=not CONTROL)
    if not CONTROL:
        sh("unshare", "--mount", "sh", "-c", "mount -t sysfs none /sys && echo 300000 > /sys/class/net/outside/gro_flush_timeout")
    with cluster:
        agent, leaked = Agent(cluster), [0] * seconds
        for _, elapsed in rig.ticks(seconds):
            trains = [(stranger(), high_port()) for _ in range(3 * (elapsed >= ONSET))]
            packets = [segment(*train, number) for train in trains for number in range(10)] + [web_visitor("198.18.9.9") for _ in range(2)]
            passed = line.carry(packets)
            agent.show_shuffled(passed)
            leaked[int(elapsed)] += sum(packet[16:20] == rig.packed(HOST) for packet in passed)
        ended = [it["ended_because"] for it in cluster.api("/rules/history")["rules"]]
        ended or cluster.rules() or broken("no rule")
        return leaked, ended
