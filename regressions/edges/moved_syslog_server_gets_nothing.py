"""Once a syslog server has moved to another address, a hook over UDP goes on sending to the old one, with no word of it.

Input: a hook to udp://siem.example.net. After one rule the server moves, its name gets the new address, and the old address answers
nothing, as a machine that is gone. A rule is then added every 10 s for two minutes.
Right: the name is looked up again, so the last three rules reach the server. A few before them may be lost.
With --control the server keeps its address.
"""

from syslog_rig import *

own_network()
cluster = Cluster(CUSTOMERS, hooks=hook("udp://siem.example.net:514"))
hosts = Hosts(cluster.root, "192.0.2.9 siem.example.net\n")
Path(2)
sh("ip", "address", "add", "192.0.2.9/32", "dev", "lo")
with cluster:
    rsyslog(cluster, udp_input("0.0.0.0"))
    first = add_rules(cluster, 1, 1)
    need(lambda: heard(cluster, first), 10, "the first rule's start")
    if not CONTROL:
        hosts.set("192.0.2.1 siem.example.net\n")
        sh("nft", "add table ip gone; add chain ip gone in { type filter hook input priority 0; }; add rule ip gone in ip daddr 192.0.2.9 drop")
    targets = add_rules(cluster, 2, 12, pause=10)
    judge_heard(cluster, targets[-3:], is_named(cluster), 3)
