"""An operator blocks one of acme's hosts, which opens a PagerDuty alert. A reload gives the row to bolt.

Right: the open alert names the rule's present customer. The control has no reload.
"""
from connectors_rig import *

own_network()
receiver = Receiver()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,200k\n", hooks=pager_hook(receiver))
secret(cluster, "pager.key", "k" * 32)
with cluster:
    cluster.add("198.18.0.7")
    need(lambda: pages(receiver), 20, "the page")
    if not CONTROL:
        cluster.edit(lambda text: text.replace("acme", "bolt"), "customers.csv")
        cluster.run("reload")
    time.sleep(15)
    customer, page = cluster.rules()["198.18.0.7/32"]["customer"], pages(receiver)[-1]
    finish(customer in page[2], f"the rule is {customer}'s, and its open page says {page[2]!r}")
