"""A match on a flood's length must spare the victim's service at an nftables edge, though that kernel merges other traffic.

Input: a host with a limit of 600 packets a second serves 400 a second on TCP port 80, of 200 to 1,400 bytes. It gets 700 more of 80 bytes
on that port, from forged addresses, so none is merged. Another host takes an ordinary upload, whose segments the kernel merges.
Right: the rule names the flood's length, and the service passes.
With --restart the flood is five times the service and ends after 8 s, and the enforcer is then restarted while the rule is held.
With --control the device has no receive offload.
"""

from agent_rig import *

RESTART, ONSET, OTHER = "--restart" in sys.argv, 12, "198.18.9.9"


def segment(src, dst, port, size, whose, number=0):
    body = tcp(port, 80, ACK, size - 20, seq=1 + (size - 40) * number)
    words = struct.unpack("!16H", rig.packed(src) + rig.packed(dst) + struct.pack("!HH", 6, len(body)) + body[:20])
    total = sum(words) % 0xFFFF
    return ip(src, dst, 6, body[:16] + struct.pack("!H", 0xFFFF - total) + body[18:], whose, ident=number)


own_network()
cluster = Cluster("customer,prefix,host_pps,host_bps\nacme,198.18.0.0/24,600,2G\nbolt,198.18.9.0/24,100k,2G\n", [NFTABLES])
line = Line(polled=not CONTROL)
if not CONTROL:
    sh("unshare", "--mount", "sh", "-c", "mount -t sysfs none /sys && echo 300000 > /sys/class/net/outside/gro_flush_timeout")
with cluster:
    agent, seconds = Agent(cluster), 40 if RESTART else 30
    served = [0] * seconds
    for number, elapsed in rig.ticks(seconds):
        if RESTART and number == 50 * 26:
            cluster.stop("enforcer-0")
            cluster.start("enforcer-0")
        flood = (40 * (elapsed < ONSET + 8) if RESTART else 14) * (elapsed >= ONSET)
        packets = [segment(stranger(), HOST, high_port(), random.randrange(200, 1400), USUAL) for _ in range(8)]
        packets += [segment(stranger(), HOST, high_port(), 80, FLOOD) for _ in range(flood)]
        packets += [segment("100.64.0.1", OTHER, 40000, 1400, USUAL, n) for n in range(12)]
        passed = line.carry(packets)
        agent.show_shuffled(passed)
        served[int(elapsed)] += sum(it[16:20] == rig.packed(HOST) and it[8] == USUAL - 1 for it in passed)
    rule = cluster.rules().get(HOST + "/32") or broken("no rule")
    print(served, [it.strip() for it in sh("nft", "list", "table", "inet", "floodwall").splitlines() if "length" in it])
    "length" in str(rule["matches_text"]) or broken(f"the rule names no length: {rule['matches_text']}")
    finish(min(served[-5:]) > 340, f"{served[-2]} of the service's 400 packets a second pass; the rule is {rule['state']} with "
                                   f"{rule['matches_text']} and collateral {rule.get('collateral')}")
