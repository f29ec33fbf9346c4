"""A syslog server that refuses floodwall loses every message, with no word of it, if its refusal takes over 20 ms to arrive.

Input: rsyslog over TLS, 50 ms away, which asks for a client's certificate. floodwall has none. Five rules are added, and then the
server is started again without that demand.
Right: messages wait while the server refuses them, as docs/hooks.md says, so it gets all five starts.
With --control the server refuses by not running.
"""

from syslog_rig import *

own_network()
Path(50)
cluster = Cluster(CUSTOMERS, hooks=hook(f"tls://{FAR}:6514"))
keys = certificate(cluster)
with cluster:
    server = rsyslog(cluster, keys + tls_input("x509/certvalid"))
    CONTROL and server.stop()
    targets = add_rules(cluster, 1, 5)
    was_named = is_named(cluster)
    heard(cluster, targets) and broken("the server did not refuse")
    server.stop()
    rsyslog(cluster, keys + tls_input("anon"))
    last = add_rules(cluster, 9, 1)
    need(lambda: heard(cluster, last), 60, "a later rule's start")
    judge_heard(cluster, targets, was_named, 3)
