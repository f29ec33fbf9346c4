"""A flood that arrives in a tunnel passes its rate limit whole, if the tunnel's end is in any rate-limited target.

Input: a Linux router ends a VXLAN tunnel at 198.18.0.1, and forwards what is inside. An operator limits UDP from port 123 to 198.18.0.0/24 to 1 Mbit/s.
4 Mbit/s of that come through the tunnel for 198.18.0.7.
Right: about 1 Mbit/s passes. With --control the tunnel ends at 198.18.1.1.
"""

import rig
from packets_rig import *

END = "198.18.1.1" if CONTROL else "198.18.0.1"
own_network()
line = Line()
sh("ip", "address", "add", END + "/32", "dev", "outside")
sh("ip", "link", "add", "tunnel", "address", MAC, "up", "type", "vxlan", "id", "7", "dstport", "4789", "local", END, "nolearning")
with open("/proc/sys/net/ipv4/conf/tunnel/rp_filter", "w") as out:  # this namespace's own setting
    out.write("0")
inner = struct.pack("!II", 8 << 24, 7 << 8) + rig.ethernet(ip("100.64.0.9", HOST, 17, udp(123, 40000, 980), FLOOD))
outer = ip("100.64.0.1", END, 17, struct.pack("!HHHH", 50000, 4789, 8 + len(inner), 0) + inner, USUAL)


def mbps(seconds):
    began = time.time()
    return sum(line.send([outer] * 10)[FLOOD] for _ in rig.ticks(seconds)) * 8000 / (time.time() - began) / 1e6


with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [NFTABLES]) as cluster:
    (free := mbps(2)) > 3 or broken(f"only {free:.1f} Mbit/s arrive with no rule")
    cluster.add("198.18.0.0/24", matches=["udp src-port 123"], rate_limit_bps=1_000_000)
    need(lambda: cluster.rules()["198.18.0.0/24"]["state"] == "installed", 20, "the filter")
    mbps(4)
    limited = mbps(6)
finish(0.7 < limited < 1.3, f"of {free:.1f} Mbit/s, a limit of 1 let {limited:.2f} Mbit/s through")
