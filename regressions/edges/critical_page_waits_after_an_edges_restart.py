"""After an edge has been away for a few seconds, a critical page waits behind every `info` page that was due then.

Input: the only enforcer is stopped for six seconds, in which a script adds 120 rules. They are all installed when it returns.
A flood then begins on an alert-only row, so its page is critical.
Right: the gravest page goes first, so it comes within a few seconds.
With --control the enforcer keeps running.
"""

from links_rig import *
from load_rig import Traffic, record

VICTIM = "198.19.0.7"
own_network()
pager = Receiver()
with paging_cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,100k,\nbolt,198.19.0.0/24,100k,yes\n", pager) as cluster:
    traffic = Traffic(cluster, "198.18.255.1")
    CONTROL or cluster.stop("enforcer-0")
    for n in range(120):
        cluster.add(f"198.18.{n}.7")
    time.sleep(6)
    CONTROL or cluster.start("enforcer-0")
    need(lambda: all(it["state"] == "installed" for it in cluster.rules().values()), 20, "the rules")
    time.sleep(3)
    began = traffic.play("flood", [record(VICTIM)] * 5)
    pages = lambda: [(at - began, body["payload"]) for at, _, body, _ in pager.calls if at > began]
    took, page = need(lambda: next((it for it in pages() if VICTIM in it[1]["summary"]), None), 120, "the flood's page")
    ahead = sum(at < took and it["severity"] == "info" for at, it in pages())
    finish(took < 10, f"the {page['severity']} page came {took:.0f} s after its flood began, behind {ahead} pages of the severity info")
