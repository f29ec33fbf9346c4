"""A superseded minute must stay so while a replica refills an empty disk.

The collector is cut off across a minute's end, and its late counts supersede that minute. Each replica in turn then restarts
on an empty disk (--control: on its own) while the minute is read.
"""
import socket
import threading
import time

import history_rig as h
import load_rig

h.private_network()
with h.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100000\n") as c:
    def traffic(router):
        while True:
            router.send([load_rig.record(socket.inet_aton("198.18.0.7"), "udp", 1, 100)])
            time.sleep(0.03)
    threading.Thread(target=traffic, args=(load_rig.Router(c, 0, 0),), daemon=True).start()
    minute = int(time.time() + 10) // 60 * 60
    h.sleep_until(minute + 57)
    c.cut(["collector-0"], list(c.nodes))
    read = lambda key: (c.get(f"/minutes/{minute}") or {}).get(key)
    h.wait_for(lambda: read("saved"), 40) or h.broken("not saved")
    c.heal()
    h.wait_for(lambda: read("superseded"), 30) or h.broken("not superseded")
    time.sleep(5)
    wrong = []
    for name in c.role("aggregator") * 2:
        c.kill(name)
        c.change_disk(name, "own" if h.is_control() else "empty")
        c.start(name)
        start, seen = time.time(), []
        while time.time() < start + 7:
            seen += [round(time.time() - start, 2)] * (read("superseded") is False)
            time.sleep(0.02)
        wrong += [(len(seen), seen[0], seen[-1])] if seen else []
        c.wait_ready()
    h.finish(not wrong, f"taken back in {len(wrong)} of 6 restarts (reads, from, to): {wrong}")
