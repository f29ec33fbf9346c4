"""One flipped bit in one replica's saved minutes makes every backup fail, though the other two replicas are sound.

Input: a minute is saved, with traffic to 2,000 hosts. One bit of it flips in the file of aggregator-0-0. A backup
is tried at once, and again after each of two more saved minutes.
Right: every backup succeeds, from a sound replica.
With --control the same bit flips at aggregator-0-2, which backups do not prefer.
"""

import ipaddress
import random

from machines_rig import *

customers = "customer,prefix,host_pps\n" + "".join(f"c{n},198.18.{n}.0/24,200k\n" for n in range(200))
with Machines(customers) as cluster:
    since, traffic = time.time(), Traffic(cluster, "198.18.0.1")
    hosts = [record((ipaddress.ip_address("198.18.0.0") + random.randrange(200 * 256)).packed) for _ in range(2000)]
    traffic.play("usual", lambda tick: random.sample(hosts, 5))
    first = min(cluster.await_saved(since, 1))
    cluster.backup()
    with open(cluster.data("aggregator-0-2" if CONTROL else "aggregator-0-0") + "/minutes.redb", "r+b") as file:
        # The large leaf pages whose only key is the minute's start. Some of them are no longer in use.
        data = file.read()
        leaves = [at for at in range(4096, len(data), 4096) if data[at:at + 4:2] == b"\1\1" and data[at + 8:at + 16] == first.to_bytes(8, "little")
                  and int.from_bytes(data[at + 4:at + 8], "little") > 4096]
        for at in leaves or broken("the minute's page was not found"):
            file.seek(at + 1000)
            file.write(bytes([data[at + 1000] ^ 1]))
    outcomes = []
    for count in (1, 2, 3):
        cluster.await_saved(since, count)
        time.sleep(2)
        say(*(outcome := cluster.run("backup", "-o", cluster.root + "/backup.tar")))
        outcomes.append(outcome[0])
    finish(not any(outcomes), f"{sum(map(bool, outcomes))} of 3 backups failed, and status lists {cluster.problems() or 'no problem'}")
