"""An nftables rate limit never lets more than its rate through, so it charges a packet at each pass through prerouting.

Input: a host with two bridges in a row and `bridge-nf-call-iptables`, as a hypervisor with a firewall bridge for each guest has.
An operator limits a guest's UDP to 2 Mbit/s. 10 Mbit/s are sent to it through both bridges, and then the same frames straight
into the second, by the same port. Each has 4 s to settle, and 8 s are measured. The second bridge cannot tell the two apart.
Right: at most about 2 Mbit/s arrive through both, and about 2 Mbit/s of those that pass only the second. With the setting that
the manual gives, so that only the first bridge calls netfilter, about 2 Mbit/s arrive through both.
With --control that setting is there from the start.
"""

import probes_rig
import rig
from edges_rig import *

HOST = "198.18.0.7"
own_network()


def call_netfilter_from_every_bridge(is_on: bool) -> None:
    try:
        with open("/proc/sys/net/bridge/bridge-nf-call-iptables", "w") as out:  # this namespace's own setting
            out.write(str(int(is_on)))
    except OSError as error:
        broken(f"this kernel has no br_netfilter: {error}")


call_netfilter_from_every_bridge(not CONTROL)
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
    settled = lambda: (mbps(4), mbps(8))[1]
    twice = second = 2.0
    if not CONTROL:
        twice = settled()
        world.bind(("down0", 0))
        second = settled()
        world.bind(("world", 0))
        call_netfilter_from_every_bridge(False)
    once = settled()
finish(twice < 2.3 and 1.7 < second < 2.3 and 1.7 < once < 2.3, f"of {free:.0f} Mbit/s, a limit of 2 let {once:.2f} through in one pass"
       + f", {twice:.2f} in two, and {second:.2f} of what entered at the second bridge" * (not CONTROL))
