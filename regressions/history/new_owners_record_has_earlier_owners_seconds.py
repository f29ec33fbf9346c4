"""A flood just after a change of hands: the new owner's record must not hold the earlier owner's traffic.

acme's host gets 50 kpps. Its /24 goes to beta, and a flood begins in that second (--control: five seconds later).
"""
import socket
import time

import history_rig as h
import load_rig

h.private_network()
BASE = "customer,prefix,host_pps\nacme,198.18.0.0/16,100000\n"
with h.Cluster(BASE) as c:
    router, start, change = load_rig.Router(c, 0, 0), time.time(), 9e9
    for tick in range(35 * 50):
        h.sleep_until(start + tick / 50)
        if tick == 300:
            change = c.call("controller-0", "POST", "/reload", {"customers": BASE + "beta,198.18.0.0/24,100000\n", "based_on": 1})[1]["from"]
        is_on = 0.1 < time.time() - change - 5 * h.is_control() < 4
        router.send([load_rig.record(socket.inet_aton("198.18.0.7"), "udp", 8 if is_on else 1, 100)])
    record = c.get("/attacks/" + c.get("/attacks?customer=beta")["attacks"][0]["id"])
    early = [(it["epoch"] - change, it["seen"]["packets"]) for it in record["curve"] if it["epoch"] < change and it["seen"]]
    h.finish(not early, f"seconds before the change of hands in beta's record: {early}")
