"""An upgrade from 0.4.0 silently loses an operator's rule whose target is made up of the same customer's inner rows without `divert`.

Input: acme's /16 has `divert_bps`, and its two inner /24 rows have not. The edge is nftables, which cannot divert. Under 0.4.0
(`floodwall-0.4.0` on the PATH) an operator blocks UDP to their /23. Every node is then upgraded, as docs/upgrading.md says.
With --control the inner rows have the same `divert_bps`.

Right: an upgrade keeps the rules, and the edges keep their filters throughout (O9).
"""

import shutil

from edges_rig import *

own_network()
wire, hook, HOST = Wire(), Receiver(), "198.18.1.7"
new, sys.argv[1] = os.path.abspath(sys.argv[1]), shutil.which("floodwall-0.4.0") or broken("floodwall-0.4.0 is not on the PATH")
inner = "".join(f"acme,198.18.{n}.0/24,500k,{'20G' * CONTROL}\n" for n in (0, 1))
cluster = Cluster("customer,prefix,host_pps,divert_bps\nacme,198.18.0.0/16,200k,20G\n" + inner, ['{ kind = "nftables" }'],
                  hooks=f'[[hook]]\nname = "json"\nurl = "{hook.url}"\n')
with cluster:
    rule = cluster.add("198.18.0.0/23", protocols=["udp"])
    need(lambda: not wire.passes(HOST), 10, "the filter")
    time.sleep(2)
    cluster.binary = new
    for name in cluster.nodes:
        cluster.stop(name)
    for name in cluster.nodes:
        cluster.start(name)
    cluster.wait_ready()
    time.sleep(10)
    rules, passes = list(cluster.rules()), wire.passes(HOST)
    shown = cluster.api("/rules/" + rule["id"])
    cluster.add("198.18.9.9")
    time.sleep(5)
    events = [(body["id"], body["event"], body["rule"]["target"]) for _, _, body, _ in hook.calls]
finish(rules and not passes, f"the rules in force were {rules}; UDP to {HOST} passes: {passes}; the rule's record is {shown['state']}, "
       f"ended at {shown['ended_at']}; after one more rule the hook has {events}")
