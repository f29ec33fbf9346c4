"""A flood that grows inside one flow record has its rule widened over the service, though the edge drops all of it.

Input: softflowd with flows of up to 15 s, and an nftables edge. A host serves UDP 4500. A flood of 40 flows on UDP 9999 runs at
1.5 times the limit, and gets a narrow match. Nine seconds later it grows to 7.5 times.
Right: no packet of the flood passes, so the rule stays narrow. With --control the flood stays as it was.
"""

from sampled_rig import *

cluster, line = router(rate=1), Line()
flows = [datagram(9999, 900, FLOOD) for _ in range(40)]
course, ruled_at = [], None


def watch():
    while True:
        now = cluster.rules().get(HOST + "/32", {}).get("matches_text")
        course.extend([now] * bool(now and now not in course[-1:]))
        time.sleep(0.3)


with cluster:
    Program(cluster, "softflowd", "-d", "-p", cluster.root + "/pid", "-c", "none", "-i", "outside", "-n",
            cluster.nodes["collector-0"]["flows"], "-v", "9", "-B", "16000000", "-t", "maxlife=15", "-t", "udp=1", "-t", "expint=1")
    threading.Thread(target=watch, daemon=True).start()
    leaked = sent = served = 0
    for _, elapsed in rig.ticks(100):
        ruled_at = ruled_at or (elapsed if course else None)
        age = elapsed - ruled_at if ruled_at else -1
        count = 0 if elapsed < 10 else 300 if age > 9 and not CONTROL else 60
        came = line.send([callers()[0] for _ in range(4)] + random.choices(flows, k=count))
        leaked += came[FLOOD] * (age > 2)
        if 7 < age < 8:
            first = course[-1]
        if age > 24:
            sent, served = sent + 4, served + came[USUAL]
        if age > 27:
            break
    sent and first != "udp" or broken(f"no narrow rule: {course}")
    finish(served > 0.9 * sent, f"{leaked} packets of the flood passed its rule, which went {course}; {served} of the service's {sent} pass")
