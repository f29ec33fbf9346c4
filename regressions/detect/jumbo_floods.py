"""Floods in bits must be blocked as the contract's table says, whatever the length of their packets.

Input: a steady router that samples 1 in 1,000, and packets of 1,500, 1,518, 2,000, 4,000 and 9,000 bytes. For each length there is
twice a limit worth 20 for two seconds, 1.5 times a limit worth 100 for one second, and a lasting flood at twice 240 Mbit/s.
Worth is reckoned in packets of 1,500 bytes, or the flood's own if they are over 2,000.
Right: the bursts are blocked within 3 s of their ends, and the lasting floods within 25 s. This is right on 0c804e1, and must stay so.
--control: every packet has 1,500 bytes.
"""

import time

import detect_rig as d

SIZES = [1500] * 5 if d.CONTROL else [1500, 1518, 2000, 4000, 9000]
LASTING_S = 25
FLOODS: list[tuple[int, float, float, int]] = []  # the limit in bits, the flood as a multiple of it, its seconds, and its packets' length
for size in SIZES:
    bits = (size if size > 2000 else 1500) * 8 * 1000
    FLOODS += [(20 * bits, 2.1, 2, size), (100 * bits, 1.55, 1, size), (240_000_000, 2.1, LASTING_S, size)]
CUSTOMERS = "customer,prefix,host_bps\n" + "".join(f"c{n},198.18.{n}.0/24,{flood[0]}\n" for n, flood in enumerate(FLOODS))

with d.cluster(CUSTOMERS + "idle,198.18.250.0/24,1G\n") as cluster:
    router = d.Router(cluster)
    network, edge = d.Network(router), d.Edge(cluster)
    network.settle()
    onset = time.time()
    for n, (limit, times, seconds, size) in enumerate(FLOODS):
        network.play(router, f"198.18.{n}.7", "udp", times * limit / 8 / size, onset, seconds, size)
    time.sleep(LASTING_S)
    network.require_steady()
missed = [f"{times} times {limit / 1e6:.0f}M for {seconds} s in {size} bytes" for n, (limit, times, seconds, size) in enumerate(FLOODS)
          if (edge.first(f"198.18.{n}.7/32", "udp") or float("inf")) > onset + seconds + 3]
d.finish(not missed, f"{len(missed)} of {len(FLOODS)} floods were not blocked in time: {missed}")
