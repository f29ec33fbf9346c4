"""What 0.8.0 has stored opens whole: in its data folders, and in its backup.

Input: a cluster of 0.8.0 has rows that changed singly and changed hands, an operator's rules, a withdrawn flood's record, a customer's
token and a saved minute. 0.8.0 takes a backup. Every node is killed, and started on this program. Then every machine and the cluster's
folder are lost, and this program restores that backup.
Right: each controller says all that 0.8.0 said, both times, but for what a restore changes.
With --control the first cluster runs this program too.
"""

from machines_rig import *
from ops_rig import losses

with Machines(program=None if CONTROL else shutil.which("floodwall-0.8.0")) as cluster:
    since, traffic = time.time(), Traffic(cluster, "198.18.200.1")
    cluster.must("token", "add", "portal", "--customer", "acme")
    cluster.must("customer", "set", "acme", "198.18.4.0/24", "host_pps=50k")
    cluster.must("rules", "add", "198.18.4.7")
    cluster.must("rules", "add", "198.19.4.7", "--protocol", "udp")
    traffic.play("flood", [record("198.18.0.7")] * 10)
    attack = need(lambda: cluster.rules().get("198.18.0.7/32"), 30, "the flood's rule")["id"]
    cluster.must("customer", "remove", "acme", "198.18.4.0/24")
    traffic.end("flood")
    cluster.must("customer", "set", "cirrus", "198.18.4.0/24", "host_pps=70k")
    cluster.must("rules", "withdraw", "198.18.0.7")
    minute = max(cluster.await_saved(since, 1))
    time.sleep(15)
    restored = ["/rules/history", f"/attacks/{attack}", f"/minutes/{minute}?by=host", f"/series/minutes?from={minute}&to={minute + 60}"]
    backup = cluster.backup()
    before = {path: cluster.api(path) for path in [*restored, "/rules", "/audit", "/tokens", "/plans", "/plans/current"]}
    rules, rows = sorted(cluster.rules()), cluster.must("plan", "show")

    def lost(paths):
        answers = [(f"{name} {path}", before[path], cluster.ask(name, "/api/v1" + path)[1]) for name in cluster.role("controller") for path in paths]
        return [loss for place, old, new in answers for loss in losses(old, new, place)] + losses([rules, rows], [sorted(cluster.rules()), cluster.must("plan", "show")], "")

    cluster.stop(how=signal.SIGKILL)
    cluster.binary = os.path.abspath(sys.argv[1])
    cluster.install(program=cluster.binary)
    cluster.start()
    cluster.wait_ready()
    wait_for(lambda: not lost(before), 30, every=1)
    wrong = lost(before)
    cluster.lose(*HOSTS)
    shutil.rmtree(cluster.dir)
    cluster.restore(backup)
    wait_for(lambda: not lost(restored), 30, every=1)
    wrong += ["restored: " + it for it in lost(restored)]
    finish(not wrong, "\n".join(wrong) or "nothing was lost from its folders or its backup")
