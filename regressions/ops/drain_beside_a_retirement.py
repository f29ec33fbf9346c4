"""A drain and a retirement that each rely on the other collector are both accepted if they come together.

Input: one router exports to both collectors. One operator drains collector-0 while another reloads files that retire collector-1.
The drain starts 20 ms after the reload, or 20 s after it with --control.

Right: one of the two is refused.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge, say


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        traffic = Traffic(cluster, "198.18.8.1")
        host, port = cluster.nodes["collector-1"]["flows"].split(":")
        traffic.router.copy_to = host, int(port)
        time.sleep(20)
        cluster.must("retire", "collector-1")
        with ThreadPoolExecutor() as pool:
            reload = pool.submit(cluster.cli, "reload")
            time.sleep(20 if CONTROL else 0.02)
            drain, reload = cluster.cli("drain", "collector-0", "--for", "1h"), reload.result()
        say(reload.stdout, reload.stderr, drain.stdout, drain.stderr)
        return bool(drain.returncode or reload.returncode), f"the reload exits {reload.returncode}, and the drain {drain.returncode}"


judge(main)
