"""One of a customer's hosts sends over `outbound_pps`, which pages. Then another of its hosts is flooded, and is not blocked.

Right: Slack and PagerDuty hear of the flood that is not blocked. In the control the first flood is an inbound one that is blocked."""
from connectors_rig import chats, pager_hook, pages, secret, slack_hook
from story_rig import *

own_network()
receiver, line = Receiver(), Line()
cluster = Cluster("customer,prefix,host_pps,outbound_pps,alert_only\nacme,198.18.0.0/24,100,100,yes\nacme,198.18.1.0/24,100,100,\nback,198.19.0.0/24,100k,,\n",
                  [NFTABLES], pager_hook(receiver) + slack_hook(receiver))
secret(cluster, "pager.key", "k" * 32)
with cluster:
    stage = Stage(cluster, line)
    stage.streams += [("198.18.1.9", "udp", 300, 8, 14) if CONTROL else ("198.19.0.9", "udp", 300, 8, 14, "198.18.1.9"), (HOST, "udp", 500, 22, 99)]
    stage.until(37)
    any(it["target"] == HOST + "/32" for it in cluster.api("/alerts")["alerts"]) or broken("the flood has no alert")
    finish(HOST in str(pages(receiver)) and HOST in str(chats(receiver)), f"15 s into an unblocked flood on {HOST}, the pager has {pages(receiver)} and the chat {chats(receiver)}")
