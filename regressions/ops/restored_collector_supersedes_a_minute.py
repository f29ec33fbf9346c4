"""A collector is stopped in good order and backed up, started 200 s later, and 25 s later restored from that backup (--control: only restarted).

Right: the minute that has every record is never superseded; windows are partial while it is down, and complete once it is back.
"""
import shutil
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, say


def main():
    with Cluster(options=["--collectors", 2]) as c:
        routers = [Traffic(c, "192.0.2.1", n, n) for n in range(2)]
        minute = (int(time.time()) + 25) // 60 * 60
        time.sleep(minute + 45 - time.time())
        sent = []
        routers[0].play("some", lambda tick: sent.append(tick) or [record("198.18.0.7")])
        time.sleep(4); routers[0].end("some"); time.sleep(3)
        c.stop("collector-0")
        shutil.copytree(c.data("collector-0"), c.root + "/backup/collector-0")
        time.sleep(200)
        def look(when):
            m = c.get(f"/minutes/{minute}")
            w = [c.api(f"/windows/{int(time.time()) - n}?by=customer")[1] for n in (40, 30, 10, 6)]
            say(when, m["saved"], m.get("superseded"), m["total"]["records"], len(sent), [it.get("complete", str(it)[:90]) if isinstance(it, dict) else it for it in w])
            return bool(m.get("superseded"))
        seen = [look("down")]
        c.start("collector-0"); time.sleep(25); seen += [look("back")]
        c.stop("collector-0"); c.start("collector-0"); time.sleep(15); seen += [look("restarted")]
        c.stop("collector-0"); CONTROL or c.restore("collector-0"); c.start("collector-0"); time.sleep(12); seen += [look("restored")]
        return not any(seen), f"superseded while down, when back, restarted, restored: {seen}"
judge(main)
