"""An enforcer's restart must not let through a flood in merged segments that its edge is dropping.

Input: as in merged_segments_pass_a_new_filter. The enforcer is stopped and started 16 s into the flood.
Right: the edge keeps its filter, so none of the flood passes from then on.
With --control it is not restarted.
"""

from trains_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,600,2G\n", [NFTABLES])
line = Line(polled=True)
sh("unshare", "--mount", "sh", "-c", "mount -t sysfs none /sys && echo 300000 > /sys/class/net/outside/gro_flush_timeout")
with cluster:
    agent, leaked = Agent(cluster), [0] * 42
    for n, elapsed in rig.ticks(42):
        if n == 50 * 28 and not CONTROL:
            threading.Thread(target=lambda: (cluster.stop("enforcer-0"), cluster.start("enforcer-0"))).start()
        trains = [(stranger(), high_port()) for _ in range(3 * (elapsed >= ONSET))]
        passed = line.carry([segment(*train, number) for train in trains for number in range(10)] + [web_visitor("198.18.9.9") for _ in range(2)])
        agent.show_shuffled(passed)
        leaked[int(elapsed)] += sum(packet[16:20] == rig.packed(HOST) for packet in passed)
    leaked[27] and broken("the flood was not stopped")
    finish(not any(leaked[28:]), f"from the restart on, so many packets passed in each second: {leaked[28:]}")
