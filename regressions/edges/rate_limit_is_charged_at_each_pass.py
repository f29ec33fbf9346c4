"""An nftables rate limit lets almost nothing through when a packet passes prerouting twice.

Input: a host with two bridges in a row and `bridge-nf-call-iptables`, as a hypervisor with a firewall bridge for each guest has.
An operator limits a guest's UDP to 2 Mbit/s, and 10 Mbit/s are sent to it for 12 s. The last 8 s are measured.
Right: about 2 Mbit/s arrive.
With --control only the first bridge calls netfilter.
"""

import probes_rig
import rig
from edges_rig import *

HOST = "198.18.0.7"
own_network()
try:
    with open("/proc/sys/net/bridge/bridge-nf-call-iptables", "w") as out:  # this namespace's own setting
        out.write("0" if CONTROL else "1")
except OSError as error:
    broken(f"this kernel has no br_netfilter: {error}")
for command in ("add outer type bridge nf_call_iptables 1", "add guard type bridge", "add world type veth peer name uplink",
                "add down0 type veth peer name up0", "add tap type veth peer name guest", "set uplink master outer",
                "set down0 master outer", "set up0 master guard", "set tap master guard",
                *(f"set dev {name} up" for name in ["outer", "guard", "world", "uplink", "down0", "up0", "tap", "guest"])):
    sh("ip", "link", *command.split())
arrived = lambda: json.loads(sh("ip", "-j", "-s", "link", "show", "guest"))[0]["stats64"]["rx"]["packets"]
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", ['{ kind = "nftables" }']) as cluster:
    world, frame = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), rig.ethernet(probes_rig.udp(HOST, size=980)[0])
    world.bind(("world", 0))

    def mbps(seconds):
        before, began = arrived(), time.time()
        for _ in rig.ticks(seconds, 0.0008):
            world.send(frame)
        took = time.time() - began
        return (arrived() - before) * 8000 / took / 1e6

    (free := mbps(2)) > 8 or broken(f"only {free:.1f} Mbit/s arrive with no rule")
    cluster.add(HOST, matches=["udp"], rate_limit_bps=2_000_000)
    need(lambda: cluster.rules()[HOST + "/32"]["state"] == "installed", 10, "the filter")
    mbps(4)
    limited = mbps(8)
finish(1.7 < limited < 2.3, f"of {free:.0f} Mbit/s, a limit of 2 let {limited:.2f} Mbit/s through")
