"""A flood that one router proves by itself must be blocked, although a router that samples more sparsely sees some of it too.

Input: host limits of 20 kpps and of 100 kpps. A steady router that samples 1 in 1,000 carries to three hosts twice the first
limit for two seconds (worth 20), and to three more 1.5 times the second for one second (worth 100). Meanwhile a second
steady router, which samples 1 in 16,384, exports one sample a second of the same floods.
Right: all six are blocked within 3 s of their ends. the contract: "A block is also owed if some of the flood's routers meet
a line of the first table by themselves." More traffic must not undo a block.
--control: the second router carries none of the floods.
"""

import time

import detect_rig as d

CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/17,20k\nbolt,198.18.128.0/17,100k\n"
FLOODS = [(f"198.18.{n}.7", 41_000, 2) for n in (1, 2, 3)] + [(f"198.18.{n}.7", 152_000, 1) for n in (129, 130, 131)]

with d.cluster(CUSTOMERS) as cluster:
    dense, sparse = d.Router(cluster), d.Router(cluster, rate=16384)
    network, edge = d.Network(dense, sparse), d.Edge(cluster)
    network.settle()
    onset = time.time()
    for number, (host, pps, seconds) in enumerate(FLOODS):
        start = onset + 0.1 + 0.13 * number
        network.play(dense, host, "udp", pps, start, seconds)
        if not d.CONTROL:
            network.play(sparse, host, "udp", 16384, start, seconds)
    time.sleep(8)
    alerts = d.alerts(cluster)
    network.require_steady()
missed = [host for host, *_ in FLOODS if not edge.first(host + "/32", "udp")]
print(edge.story(onset))
d.finish(not missed, f"{len(missed)} of {len(FLOODS)} floods were never blocked: {missed}; alerts: {alerts}")
