"""A withdrawal that is committed late must be dated by its commit, in its record and for hooks, though no edge is heard then.

Input: an operator's rule stands. One follower and two replicas are killed, so that commits wait, and the rule is withdrawn.
The enforcer is killed 6 s later. The other nodes return after 6 s more, and the enforcer once the withdrawal is committed.
With --control the enforcer runs throughout.

Right: the record and the hook's one `rule.end` give the same end, which is after the nodes' return.
"""

import signal

from connectors_rig import *

own_network()
hook = Receiver()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", hooks=f'[[hook]]\nname = "json"\nurl = "{hook.url}"\n')
with cluster:
    cluster.add("198.18.0.7")
    need(lambda: hook.calls, 30, "the rule's start")
    time.sleep(3)
    rule, leader = hook.calls[0][2]["rule"]["id"], cluster.api("/status")["leader"]
    down = [name for name in cluster.role("controller") if name != leader][:1] + cluster.role("aggregator")[:2]
    for name in down:
        cluster.signal(name, signal.SIGKILL)
    asked = time.time()
    cluster.ask(leader, "/api/v1/rules/" + rule, method="DELETE", timeout=30)[0] == 503 or broken("the withdrawal did not wait")
    time.sleep(max(0, asked + 6 - time.time()))
    CONTROL or cluster.signal("enforcer-0", signal.SIGKILL)
    time.sleep(6)
    returned = time.time()
    for name in down:
        cluster.start(name)
    need(lambda: any(body["event"] == "rule.end" for _, _, body, _ in hook.calls), 60, "the withdrawal's commit")
    CONTROL or cluster.start("enforcer-0")
    time.sleep(8)
    told = {at for _, _, body, _ in hook.calls if body["event"] == "rule.end" for at in (body["at"], body["rule"]["ended_at"])}
    recorded = cluster.api("/attacks/" + rule)["ended_at"]
finish(told == {recorded} and recorded / 1000 >= returned,
       f"commits waited for {returned - asked:.0f} s; the record ends after {recorded / 1000 - asked:.0f} s, and the hook's event after {[round(at / 1000 - asked) for at in told]} s")
