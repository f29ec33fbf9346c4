"""A syslog server whose name has an IPv6 and an IPv4 address gets nothing over UDP if it listens only on IPv4.

Input: a hook to udp://siem.example.net, whose addresses are ::1 and 127.0.0.1, and rsyslog on 127.0.0.1. Three rules are added.
Right: once the first address has refused, the second is tried, as it is over TCP. The server gets all three starts.
With --control the name has only the IPv4 address.
"""

from syslog_rig import *

own_network()
cluster = Cluster(CUSTOMERS, hooks=hook("udp://siem.example.net:514"))
Hosts(cluster.root, "::1 siem.example.net\n" * (not CONTROL) + "127.0.0.1 siem.example.net\n")
with cluster:
    rsyslog(cluster, udp_input("127.0.0.1"))
    targets = add_rules(cluster, 1, 3)
    judge_heard(cluster, targets, is_named(cluster))
