"""A syslog server that is slow, but works, must get every event in the end, and not the same ones over and over.

Input: rsyslog over TCP, with a queue of 1,200, writes 20 messages a second. It is started after 900 rules were added, so 1,800 messages wait.
One more rule is added then.
Right: it has every rule's start within 130 s, of which it needs 90.
With --control it writes at full speed.
"""

from syslog_rig import *

SLOW = 'main_queue(queue.size="1200" queue.dequeueBatchSize="1" queue.dequeueSlowdown="50000")\n'
own_network()
with Cluster(CUSTOMERS, hooks=hook("tcp://127.0.0.1:514")) as cluster:
    targets = [f"198.18.{n // 200}.{n % 200 + 1}/32" for n in range(900)]
    for target in targets:
        cluster.add(target)
    rsyslog(cluster, ("" if CONTROL else SLOW) + tcp_input("127.0.0.1"))
    targets += add_rules(cluster, 9, 1)
    lines = lambda: open(cluster.root + "/received").read().splitlines() if os.path.exists(cluster.root + "/received") else []
    starts = lambda: {re.search(r'target="(.*?)"', it)[1] for it in lines() if 'event="rule.start"' in it}
    wait_for(lambda: len(starts()) == len(targets), 130, every=1)
    finish(len(starts()) == len(targets), f"the server has the starts of {len(starts())} of {len(targets)} rules, in {len(lines())} lines, "
                                          f"{len(set(lines()))} of them distinct; `status` names the hook: {is_named(cluster)}")
