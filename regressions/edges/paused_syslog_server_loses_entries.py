"""A syslog server loses what it has not read when it is paused for longer than `timeout_s`, or killed in a pause.

Input: rsyslog over TCP is paused while 600 rules with long comments are added, and for 15 s more. It is then killed and started again.
Right: it gets all 600 starts afterwards.
With --control it is neither paused nor killed.
"""

import signal

from syslog_rig import *

own_network()
with Cluster(CUSTOMERS, hooks=hook("tcp://127.0.0.1:514")) as cluster:
    server, first = rsyslog(cluster, tcp_input("127.0.0.1")), add_rules(cluster, 9, 1)
    need(lambda: heard(cluster, first), 30, "the first start")
    CONTROL or server.process.send_signal(signal.SIGSTOP)
    targets = [f"198.18.{n // 200}.{n % 200 + 1}/32" for n in range(600)]
    for target in targets:
        cluster.add(target, comment="ticket " * 28)
    time.sleep(15)
    was_named = is_named(cluster)
    if not CONTROL:
        server.stop()
        server.start()
    judge_heard(cluster, targets, was_named, 90)
