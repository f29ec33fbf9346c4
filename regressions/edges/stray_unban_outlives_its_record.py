"""A FastNetMon `unban` that a former leader left running lifts a later rule's ban, and the ban is never repeated.

Input: a script whose first `unban` takes 20 s (a slow login to the router), and whose other calls are quick. A rule is added and
withdrawn, and the leader is restarted with SIGTERM during that `unban`. Its successor repeats the `unban`. Then the host gets a
new rule. With --control a follower is restarted.

Right: "The first may still be running, so an opposite call is repeated at doubling intervals for ten minutes" (docs/hooks.md),
so the last call to take effect is a `ban`.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n",
                  hooks='[[hook]]\nname = "fnm"\nformat = "fastnetmon"\ncommand = ["./notify"]\n')
with open(os.open(cluster.dir + "/notify", os.O_WRONLY | os.O_CREAT, 0o755), "w") as script:
    script.write('#!/bin/sh\nif [ $4 = unban ] && mkdir slow 2>/dev/null; then sleep 20; fi\necho "$(date +%s.%N) $4" >> calls\n')
with cluster:
    start, rule = time.time(), cluster.add("198.18.0.7")
    need(lambda: os.path.exists(cluster.dir + "/calls"), 5, "the ban")
    cluster.withdraw(rule)
    need(lambda: os.path.exists(cluster.dir + "/slow"), 5, "the unban")
    leader = need(cluster.leader, 5, "a leader")
    name = next(name for name in cluster.role("controller") if (name == leader) != CONTROL)
    cluster.stop(name)
    cluster.start(name)
    cluster.wait_ready()
    time.sleep(4)
    cluster.add("198.18.0.7")
    time.sleep(start + 70 - time.time())
    calls = [(round(float(line.split()[0]) - start, 1), line.split()[1]) for line in open(cluster.dir + "/calls")]
    rules = {target: rule["state"] for target, rule in cluster.rules().items()}
finish(calls[-1][1] == "ban", f"after 70 s the calls had taken effect as {calls}, and the rules are {rules}")
