"""A flood on one host must not get another host blocked, behind real pmacct's sFlow.

Input: pmacctd's sfprobe with its defaults, sampling 1 in 2. A host gets an even 750 packets a second against a limit of 1,000.
From 10 s on, and every 10.3 s, some host in another /24 gets 5,000 a second for 3 s.
Right: the first host is never blocked. Each run of its complete windows has 750 packets a second, give or take those of one
`precision_ms` in all, and of 100 ms for the sender's own ticks.
With --control there are no floods.
"""

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 2; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(40):
        packets = probes_rig.udp(HOST) * 15
        if elapsed > 10 and elapsed % 10.3 < 3 and not CONTROL:
            packets += probes_rig.udp(f"198.18.1.{int(elapsed // 10.3)}") * 100
        for packet in packets:
            probe.send(packet)
    windows = [cluster.api(f"/windows/{epoch}/counts", {"targets": [HOST]}) for epoch in range(int(began) + 6, int(began) + 35)]
    blocked = cluster.blocked()
if not any(window["rows"][0]["packets"] for window in windows):
    rig.broken("pmacctd exported nothing")
complete = [(window["rows"][0]["packets"], window["precision_ms"]) for window in windows if window["status"] == "complete"]
runs = [windows[first:end] for end in range(len(windows) + 1) for first in range(end)]
sums = [(len(run), sum(window["rows"][0]["packets"] for window in run), max(window["precision_ms"] for window in run))
        for run in runs if all(window["status"] == "complete" for window in run)]
# Sampling 1 in 2 adds up to four standard deviations for each further second.
wrong = [(seconds, packets, precision) for seconds, packets, precision in sums
         if abs(packets - 750 * seconds) > 0.75 * (precision + 100) + 4 * (750 * (seconds - 1)) ** 0.5]
rig.finish(HOST + "/32" not in blocked and not wrong,
           f"the host at 0.75 times its limit was {'blocked' if HOST + '/32' in blocked else 'not blocked'}; of {len(complete)} complete windows, these are beyond their precision: {wrong}")
