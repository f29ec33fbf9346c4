"""Behind real pmacct's sFlow, some floods of twice a limit for two seconds are never blocked, with no fault.

Input: pmacctd's sfprobe with its defaults, unsampled, carries an innocent host's 2,500 to 2,900 packets a second, and so sends three
uneven turns a second. Every 0.37 s another host, whose limit is 20 packets a second, gets an even 40 for two seconds.
With --control the innocent host has 100.

Right: all eighty are blocked (P1, D1).
"""

import random
import time

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

probes_rig.own_network("pmacctd")
ONSETS = {f"198.18.0.{n + 1}": 400 + n * 37 // 2 for n in range(80)}  # In ticks of 20 ms.
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/24,20\nother,198.19.0.0/16,1M\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    floods, innocent = {host: probes_rig.udp(host) for host in ONSETS}, probes_rig.udp("198.19.0.1")
    start, latest = time.monotonic(), 0
    for tick, elapsed in rig.ticks(44):
        packets = innocent * (2 if CONTROL else 58 if tick > 400 and (tick - 400) % 165 < 100 else 50)
        packets += [floods[host][0] for host, onset in ONSETS.items() if 0 <= tick - onset < 100 and (tick - onset) % 5 != 2]
        random.shuffle(packets)
        for packet in packets:
            probe.send(packet)
        latest = max(latest, time.monotonic() - start - elapsed)
    blocked = cluster.blocked()
    missed = [host for host in ONSETS if host + "/32" not in blocked]
    windows = [cluster.api(f"/windows/{epoch}/counts", {"targets": missed or ["198.18.0.1"]})
               for epoch in range(int(time.time()) - 40, int(time.time()) - 1)]
if latest > 0.1 or not blocked:
    rig.broken(f"the packets were sent up to {latest:.2f} s late, or pmacctd exported nothing")
counted = {host: sum(window["rows"][n]["packets"] for window in windows) for n, host in enumerate(missed)}
rig.finish(not missed, f"{len(missed)} of 80 floods were missed; of their 80 packets each, the windows hold {counted}; "
           f"{sum(window['status'] == 'partial' for window in windows)} windows are partial")
