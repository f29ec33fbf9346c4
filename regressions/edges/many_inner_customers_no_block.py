"""A carpet on a provider's block must be stopped, or raise an alert, however many customers lie inside it.

Input: default budget, one FlowSpec edge (real GoBGP). The carrier's own 198.18.0.0/16 is a row, and 3,100 small customers
have a /30 each inside it, side by side from 198.18.0.0 on. A UDP carpet at five times the row's limit hits the upper
half, which the carrier's row owns. No /24 or host is over its own limit.
Right: within 15 s the router drops the carpet, or there is an alert that says why not.
With --control there are 2,900 small customers.
"""

import ipaddress
import time

import edges_rig
import load_rig
import rig
from edges_rig import CONTROL

base = ipaddress.ip_address("198.18.0.0")
customers = "customer,prefix,host_pps,subnet_pps,prefix_pps\ncarrier,198.18.0.0/16,200k,1M,2M\n"
customers += "".join(f"c{n},{base + 4 * n}/30,200k,1M,2M\n" for n in range(2900 if CONTROL else 3100))

edges_rig.own_network()
chat = edges_rig.Receiver()
cluster = edges_rig.Cluster(customers, [edges_rig.bgp_edge(more="flowspec = {}, exports_discarded = true")],
                            hooks=f'[[hook]]\nname = "chat"\nformat = "slack"\nurl = "{chat.url}"\n')
_, peer = cluster.gobgp()
with cluster:
    edges_rig.need(lambda: peer.is_up, 30, "the BGP session")
    traffic = load_rig.Traffic(cluster, "198.18.127.1")
    time.sleep(6)
    traffic.play("carpet", lambda tick: [load_rig.record(f"198.18.{128 + n}.{tick % 250 + 1}") for n in range(100)])
    time.sleep(15)
    verdict, alerts = peer.verdict("198.18.200.7"), cluster.api("/alerts")["alerts"]
    rules = {target: rule["state"] for target, rule in cluster.rules().items()}
    print(cluster.api("/problems"))
    said = [body["text"] for _, _, body, _ in chat.calls]
rig.finish(verdict == "drop" or bool(alerts), f"15 s into the carpet the router has {len(peer.log) and peer.log[-1][3]} routes and says {verdict!r}; "
           f"rules {rules}, {len(alerts)} alerts, Slack was told {said}")
