"""A rule that is withdrawn in mid-flood: its record must hold what the edge dropped, or not say that it is complete.

A flood of 400 kpps is blocked, and the edge posts its drops ten times a second. An operator withdraws the rule late in the
next second (--long: eight seconds on). With --control the flood and the drops stop at that moment, and the withdrawal
comes three seconds later.   usage: PROGRAM [--long] [--control]
"""
import socket
import sys
import time

import history_rig as h
import load_rig

h.private_network()
TARGET = "198.18.0.7/32"
with h.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100000\n") as c:
    router, start = load_rig.Router(c, 0, 0), int(time.time()) + 10
    cut, posted, rule, gone = (8 if "--long" in sys.argv else 1) * 50 + 43, {}, None, False
    for tick in range(-450, cut + 700):
        h.sleep_until(start + tick / 50)
        is_on = 3 <= tick < (cut if h.is_control() else cut + 200)
        router.send([load_rig.record(socket.inet_aton("198.18.0.7" if is_on else "198.18.9.9"), "udp", 8 if is_on else 1, 100)])
        if is_on and tick < cut and tick % 5 == 1 and (held := c.filters().get(TARGET)):
            rule = held["rule_id"]
            assert c.call("enforcer-0", "POST", "/drops", {"drops": [{"target": TARGET, "packets": 40000, "bytes": 4000000}]})[0] == 200
            posted[int(time.time())] = posted.get(int(time.time()), 0) + 40000
        if tick == cut + 150 * h.is_control():
            gone = c.call("controller-0", "DELETE", f"/rules/{rule}")[0] == 200
    if not gone:
        h.broken("no rule was withdrawn")
    record, last = c.get("/attacks/" + rule), max(posted)
    totals, point = record["totals"], next(it for it in record["curve"] if it["epoch"] == last)
    packets = lambda it: (it["dropped"] or {"packets": 0})["packets"]
    h.finish((not totals["dropped_complete"] or packets(totals) == sum(posted.values())) and (not point["complete"] or packets(point) > 0 or point["dropped_at_most"]),
             f"posted {sum(posted.values())}, recorded {packets(totals)}, complete {totals['dropped_complete']}; "
             f"last second: posted {posted[last]}, recorded {point['dropped'] and packets(point)}, complete {point['complete']}")
