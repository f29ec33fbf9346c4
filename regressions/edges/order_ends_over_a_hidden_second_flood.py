"""An order runs out over a second flood of the same protocol, which an nftables edge hides, and that flood passes.

Input: a host with a limit of 2,000 pps. One order drops UDP of 90 bytes for good, and another UDP of 200 bytes for 12 s.
Each stops 6,000 pps, and nothing is exported.
Right: no packet passes. With --control the second stops only 1,000 pps, which must pass once it has run out.
"""

import rig
from packets_rig import *

own_network()
line = Line()
first, second = (ip("100.64.0.9", HOST, 17, udp(40000, 443, length - 20), FLOOD) for length in (90, 200))
with Cluster(f"customer,prefix,host_pps\nacme,198.18.0.0/16,{LIMIT}\n", [NFTABLES]) as cluster:
    cluster.add(HOST, matches=["udp length 90"])
    cluster.add(HOST, matches=["udp length 200"], expires_in_s=12)
    need(lambda: cluster.rules()[HOST + "/32"]["state"] == "installed", 5, "the filter")
    passed = sum(line.send([first] * 60 + [second] * (10 if CONTROL else 60))[FLOOD] for _ in rig.ticks(16))
    matches = cluster.rules()[HOST + "/32"]["matches_text"]
finish(bool(passed) == CONTROL, f"{passed} packets passed, and the rule has {matches}")
