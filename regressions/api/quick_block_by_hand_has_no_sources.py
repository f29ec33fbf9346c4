"""A rule that a script makes as soon as it sees an alert is never described, if the router then stops exporting the flood.

Input: a host in an alert-only row gets 600 kpps of NTP, and is blocked by hand at once. With --control that is five seconds later.

Right: the rule says that the flood came from port 123.
"""

from answers_rig import *

HOST = "198.18.0.7"


def main() -> tuple[bool, str]:
    with Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,200k,true\n") as cluster:
        traffic = Traffic(cluster, "198.18.200.1")
        time.sleep(8)
        traffic.play("flood", pace([HOST], "udp", 600, 0, 2**32, size=468, ports=(123, 40000)))
        until(lambda: must(cluster, "/alerts")["alerts"], 20, "the alert")
        time.sleep(5 * CONTROL)
        traffic.end("flood")
        rule = must(cluster, "/rules", {"target": HOST})
        time.sleep(10)
        ports = [it["key"] for it in must(cluster, f"/rules/{rule['id']}")["source_ports"]]
    return ports == ["123"], f"its source ports are {ports}"


judged(main)
