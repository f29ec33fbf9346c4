"""Behind a real softflowd with timeouts of 60 and 15 s, every flood must be blocked once its record is out.

It needs softflowd. Input: softflowd exports IPFIX, unsampled, with `maxlife=60`, `udp=15` and `expint=1`. It sees 50 one-packet
flows a second to other hosts. Eleven hosts in turn get one even flow of 450 packets a second for 2.3 s, against a limit of 200.
Nothing fails. With these times softflowd's own scan slips by half a second, 32 s in.
Right: each of the eleven is blocked.
With --control it exports NetFlow v9.
"""

import time

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

FLOODS = {f"198.18.{number}.7": start for number, start in enumerate([2.4, 8.4, 12, 14.4, 16.2, 18.4, 21.4, 25.4, 30.1, 35.7, 41])}

probes_rig.own_network("softflowd")
toml = '[[exporters.router]]\naddress = "127.0.0.1"\nsampling_rate = 1\n'
line = f"softflowd -v {9 if CONTROL else 10} -t maxlife=60 -t general=15 -t udp=15 -t expint=1"
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,200\n", toml=toml) as cluster, \
        probes_rig.Probe(cluster, line) as probe:
    time.sleep(4)
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(65):
        packets = [probes_rig.udp(host, 1024)[0] for host, start in FLOODS.items() if start <= elapsed < start + 2.3] * 9
        for packet in packets + probes_rig.udp(f"198.18.200.{tick % 200}", 1024 + tick):
            probe.send(packet)
    blocked = cluster.blocked()
    missed = {start: cluster.counts([int(began + start) + 1], host)[0][:2] for host, start in FLOODS.items() if host + "/32" not in blocked}
    print(cluster.health(), routers_rig.clock_counters(cluster))
rig.finish(not missed, f"{len(missed)} of {len(FLOODS)} floods were never blocked; by their start, a second of each reads: {missed}")
