"""Steady NetFlow v9 routers send their whole cache every 5 s. Each host gets an exactly even 0.75 or 0.85 of a limit worth 1,000.
A sender's packets come in trains of 2 or 11, and each flow has two trains a cut (in turn, or at random).
Right: nothing is blocked. With --control the trains are single packets."""
import random
import time

import rig
from routers_rig import CONTROL, Cluster

cases = [(rate, train, paced) for rate in (750, 850) for train in (2, 11) for paced in (True, False)]
def cut(router, n, rate, train, paced, t0):
    train = 1 if CONTROL else train
    flows, many = {}, rate * 5 // train // (2 if paced else 3)
    for i in range(rate * 5):
        if i % train == 0: f = i // train % many if paced else random.randrange(many)
        it = flows.setdefault(f, [t0 + i / rate, 0, 0]); it[1:] = t0 + i / rate, it[2] + 1
    return [rig.pack_record(router.fields, router.flow(f"198.18.{n}.7", p, start=s, end=e, more={7: 2000 + f})) for f, (s, e, p) in flows.items()]
with Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster:
    routers = [rig.Templated(9, f"127.0.0.{2+n}") for n in range(8)]
    t0 = time.time() + 3
    made = {(k, n): cut(routers[n], n, *c, t0 + 5 * k + 0.6 * n) for k in range(5) for n, c in enumerate(cases)}
    for (k, n), records in made.items():
        rig.sleep_until(t0 + 5 * k + 5 + 0.6 * n, 0.1, time.time); r = routers[n]
        cluster.send(r, r.datagram(r.template(), r.options([(34, 4), (36, 2)], [{34: 1, 36: 5}])))
        for i in range(0, len(records), 25):
            r.records += len(records[i:i+25]); cluster.send(r, r.datagram(rig.pack_set(256, b"".join(records[i:i+25]))))
    time.sleep(2); blocked = cluster.blocked(); print(cluster.health()[0], blocked)
rig.finish(not blocked, f"blocked (rate, train, in turn): {[cases[int(b.split('.')[2])] for b in blocked]}")
