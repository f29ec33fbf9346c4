"""Two changes of leader during one slow FastNetMon `ban`, as in a rolling restart, leave the host banned for good.

Input: a script whose `ban` takes 20 s and whose `unban` takes 3 s. A rule is added and withdrawn. The leader is stopped with
SIGTERM and started again. Its successor calls `unban`, and is restarted in the same way during that call. With --control
the second restart is of a follower.

Right: "The first may still be running, so an opposite call is repeated at doubling intervals for ten minutes"
(docs/hooks.md), so the last call to take effect is an `unban`.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n",
                  hooks='[[hook]]\nname = "fnm"\nformat = "fastnetmon"\ncommand = ["./notify"]\n')
with open(os.open(cluster.dir + "/notify", os.O_WRONLY | os.O_CREAT, 0o755), "w") as script:
    script.write('#!/bin/sh\ntouch began-$4\nif [ $4 = ban ]; then sleep 20; else sleep 3; fi\necho "$(date +%s.%N) $4" >> calls\n')
with cluster:
    start, rule = time.time(), cluster.add("198.18.0.7")
    need(lambda: os.path.exists(cluster.dir + "/began-ban"), 5, "the ban")
    cluster.withdraw(rule)
    time.sleep(1)
    for is_leader in (True, not CONTROL):
        leader = need(cluster.leader, 5, "a leader")
        name = next(name for name in cluster.role("controller") if (name == leader) == is_leader)
        cluster.stop(name)
        cluster.start(name)
        cluster.wait_ready()
        wait_for(lambda: os.path.exists(cluster.dir + "/began-unban"), 5)
    time.sleep(start + 75 - time.time())
    calls = [(round(float(line.split()[0]) - start, 1), line.split()[1]) for line in open(cluster.dir + "/calls")]
    rules = list(cluster.rules())
finish(calls[-1][1] == "unban", f"after 75 s the calls had taken effect as {calls}, and the rules are {rules}")
