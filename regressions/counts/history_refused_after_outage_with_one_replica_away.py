#!/usr/bin/env python3
"""The history, after the whole cluster was down for some minutes and one replica did not come back.

Input: a minute is saved. Every node is stopped, ten minutes pass (by moving every clock), and all but aggregator-0-2 are started on their own
disks. Both remaining replicas answer 200, and save another minute.
Right (the contract: any running controller serves a saved minute "from any replica that has it"; B25): `/series/minutes`, `/peaks`
and `export` over the last hour give the saved minutes, with a gap for the outage.
With --control aggregator-0-2 comes back too.
"""

import signal
import time

from counts_rig import CONTROL, Cluster, Router, finish

with Cluster("customer,prefix\nacme,198.18.0.0/16\n", lead=8) as cluster:
    Router(cluster, lambda _: [("198.18.0.1", "udp", 1, 100)] * 10)
    cluster.saved(cluster.first_minute - 60)
    time.sleep(2)
    for name in cluster.nodes:
        cluster.signal(name, signal.SIGTERM)
    for process in cluster.processes.values():
        process.wait()
    cluster.move_clocks(cluster.skew + 640 - int(cluster.now()) % 60)
    back = [name for name in cluster.nodes if CONTROL or name != "aggregator-0-2"]
    for name in back:
        cluster.start(name)
    cluster.wait_healthy(*back)
    cluster.saved(int(cluster.now()) // 60 * 60)
    time.sleep(20)
    span = f"from={int(cluster.now()) - 3600}&to={int(cluster.now())}"
    answers = [cluster.get(f"/series/minutes?{span}"), cluster.get(f"/peaks?{span}")]
    export = cluster.run("export", "--customer", "acme", "--from", int(cluster.now()) - 3600, "--to", int(cluster.now()), "--summary")
    print(str(answers)[:400], export.stdout, export.stderr)
codes = [code for code, _ in answers]
finish(codes == [200, 200] and not export.returncode, f"/series/minutes and /peaks gave {codes}, and export exited {export.returncode}")
