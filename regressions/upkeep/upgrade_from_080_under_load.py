"""`floodwall upgrade` takes a busy cluster from the real 0.8.0 to this program, which speaks another protocol.

Input: four routers send to two collectors, rows change twice a second, and a flood begins every 200 ms from before the upgrade until
after it.
Right: every node keeps its process, no filter lapses, each flood is blocked within 5 s and nothing else is, every acknowledged row is in
force, and the saved minutes add up to what was sent.
With --control the cluster runs this program from the start.
"""

import threading

from machines_rig import *

NEW, rows, floods = os.path.abspath(sys.argv[1]), [], {}


def change_rows():
    while not routers[0].is_over:
        prefix = f"100.64.{len(rows)}.0/24"
        if len(rows) < 250 and "from" in cluster.api(f"/customers/cirrus/rows/{prefix}", {"host_pps": "300k"}, "PUT"):
            rows.append(prefix)
        time.sleep(0.5)


def flood():
    host = f"198.18.{len(floods)}.7"
    floods[host + "/32"] = min(router.play(host, [record(host)]) for router in routers)


limits = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,1G,1G\n"
with Machines(limits, collectors=2, enforcers=2, program=None if CONTROL else shutil.which("floodwall-0.8.0")) as cluster:
    began, edge = time.time(), EdgeWatcher(cluster)
    routers = [Traffic(cluster, "198.18.200.1", number, number % 2) for number in range(4)]
    (changer := threading.Thread(target=change_rows, daemon=True)).start()
    time.sleep(8)
    flood()
    need(cluster.rules, 30, "a first rule")
    cluster.binary = NEW
    program = cluster.install()
    command = subprocess.Popen([NEW, "upgrade", cluster.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    " change to " in (said := command.stdout.readline()) or finish(False, said + command.stdout.read())
    for _ in range(40):
        flood()
        time.sleep(0.2)
    command.wait() and finish(False, command.stdout.read())
    behind = [name for name, it in cluster.processes.items() if it.poll() is not None or os.readlink(f"/proc/{it.pid}/exe") != program]
    wait_for(lambda: all(map(edge.first, floods)), 20)
    lapsed = [target for target, changes in edge.changes.items() if not all(held for _, held in changes)]
    edge.is_over = True
    for router in routers:
        router.sources.clear()
    time.sleep((time.time() + 1) // 60 * 60 + 60 - time.time())
    for router in routers:
        router.is_over = True
        router.join()
    changer.join()
    sent = sum(sum(router.router.packets.values()) for router in routers)
    saved = lambda epoch: need(lambda: (it := cluster.api(f"/minutes/{epoch}")).get("saved") and it, 200, "a saved minute")
    counted = sum(saved(epoch)["total"]["records"] for epoch in range(int(began) // 60 * 60, int(time.time()) + 1, 60))
    slowest = max((edge.first(target) or float("inf")) - at for target, at in floods.items())
    false, in_force = sorted(set(edge.changes) - set(floods)), cluster.must("plan", "show")
    lost = [it for it in rows if it not in in_force]
    finish(not (behind or lapsed or false or lost) and slowest <= 5 and counted == sent,
           f"the slowest of {len(floods)} floods was blocked in {slowest:.1f} s; counted {counted} of {sent}; lost {len(lost)} of {len(rows)} "
           f"rows; lapsed {lapsed}; false {false}; left behind {behind}")
