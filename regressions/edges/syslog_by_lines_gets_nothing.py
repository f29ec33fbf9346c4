"""A TCP receiver that splits its input at newlines, as Logstash's does, gets no message.

Input: rsyslog with `supportOctetCountedFraming="off"`, and three rules.
Right: it gets their three starts.
With --control rsyslog accepts both framings.
"""

from syslog_rig import *

own_network()
with Cluster(CUSTOMERS, hooks=hook("tcp://127.0.0.1:514")) as cluster:
    rsyslog(cluster, tcp_input("127.0.0.1", "" if CONTROL else 'supportOctetCountedFraming="off"'))
    judge_heard(cluster, add_rules(cluster, 1, 3), is_named(cluster))
