"""A rule is not withdrawn once its flood has been back in the export for a second, even if its row has been dissolved.

Input: no fault. Twelve /26 rows, each inside a /24 row with the same limits, get rules for carpets. A reload removes the /26 rows. The
carpets come back at 4 times the limit, from 59.5 to 62.25 s after their end. The edge exports what it drops and posts nothing.
Right: no rule ends over a second after its flood's return. In the control there is no reload.
"""

import time

from load_rig import EdgeWatcher, Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish

EACH = range(12)
OUTER = "customer,prefix,host_pps,subnet_pps,prefix_pps\n" + "".join(f"acme,198.18.{n}.0/24,200k,200k,200k\n" for n in EACH)
with Cluster(OUTER + "".join(f"acme,198.18.{n}.0/26,200k,200k,200k\n" for n in EACH)) as cluster:
    traffic, watcher = Traffic(cluster, "198.18.200.1"), EdgeWatcher(cluster, every=0.05)

    def carpet(n):
        records = [record(f"198.18.{n}.{host}") for host in range(64)]
        return traffic.play(n, lambda tick: records[tick % 8::8])

    time.sleep(8)
    [carpet(n) for n in EACH]
    time.sleep(5)
    [traffic.end(n) for n in EACH]
    zero, back = time.time(), {}
    if len(cluster.rules()) != len(EACH):
        broken("not the expected rules")
    if not CONTROL:
        cluster.must("/reload", {"customers": OUTER, "based_on": cluster.must("/plans/current")["version"]})
    for n in EACH:
        time.sleep(max(0, zero + 59.5 + n / 4 - time.time()))
        back[f"198.18.{n}.0/26"] = carpet(n)
    time.sleep(8)
    ended = {rule["target"]: round(rule["ended_at"] / 1000 - back[rule["target"]], 1) for rule in cluster.history()}
    for target in sorted(ended):
        print(target, watcher.story(target, back[target]), "| its /24:", watcher.story(target[:-1] + "4", back[target]))
    late = {target: after for target, after in ended.items() if after > 1.1}
finish(not late, f"rules ended so many seconds after their floods were back: {late}" if late else "no rule ended with its flood back")
