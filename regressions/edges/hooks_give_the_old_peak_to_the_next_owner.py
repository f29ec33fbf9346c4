"""Slack gives the earlier owner's peak to the next owner.

Input: a host of acme's gets 900 kpps behind an edge that posts its drops. The flood ends, and 4 s later the /24 goes to bolt, who gets no packet.
With --soon the reload is sent in mid-flood, and the flood ends 2 s later, which is before the plan takes effect.
Right: no message names bolt beside a peak. With --control the /24 stays acme's.
"""

import stream_rig
from connectors_rig import *

own_network()
HEAD, receiver, SOON = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/24,200k\n", Receiver(), "--soon" in sys.argv
cluster = Cluster(HEAD + "acme,198.19.9.0/24,200k\n", hooks=slack_hook(receiver) + pager_hook(receiver))
secret(cluster, "pager.key", "0" * 32)
with cluster:
    edge = stream_rig.Edge(cluster, hides=True)
    time.sleep(7)
    edge.play("flood", ["198.19.9.9"], 900_000, stream_rig.UDP_A)
    need(cluster.rules, 10, "a rule")
    if not SOON:
        time.sleep(12)
        edge.end("flood")
        time.sleep(4)
    CONTROL or cluster.api("/reload", {"customers": HEAD + "bolt,198.19.9.0/24,200k\n", "based_on": 1})
    time.sleep(2)
    edge.end("flood")
    need(lambda: not cluster.rules() or time.sleep(1), 90, "the rule's end")
    time.sleep(25)
    print(*chats(receiver), *pages(receiver), [(it["customer"], it["totals"]["peak"]) for it in cluster.api("/attacks")["attacks"]], sep="\n")
wrong = [text for text in chats(receiver) if "(bolt), peak" in text]
finish(not wrong, f"bolt got no packet, and Slack was told {wrong}")
