"""A scraper with a named token, which docs/monitoring.md allows, still reads a controller's metrics when there is no leader.

Two controllers are killed. The request carries X-Forwarded-For, so that it counts as remote.
Right: 200. With --control the scraper has the folder's read-only token.
"""

import http.client
import re
import time

from stress_rig import CONTROL, Cluster, finish

with Cluster() as cluster:
    token = cluster.cli("token", "--read-only").strip() if CONTROL else re.search(r"fw_\S+", cluster.cli("token", "add", "prom", "--role", "viewer"))[0]
    time.sleep(1)
    cluster.kill("controller-1", "controller-2")
    time.sleep(3)
    began, connection = time.time(), http.client.HTTPConnection(*cluster.address("controller-0"), timeout=15)
    connection.request("GET", "/metrics", None, {"Authorization": "Bearer " + token, "X-Forwarded-For": "192.0.2.1"})
    status = connection.getresponse().status
    finish(status == 200, f"/metrics gave {status} after {time.time() - began:.1f} s")
