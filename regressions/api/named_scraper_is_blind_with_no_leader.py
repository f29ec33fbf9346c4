"""A scraper with a named token, which docs/monitoring.md allows, learns that there is no leader, and nothing that a revoked token may not.

Two controllers are killed. The request carries X-Forwarded-For, so that it counts as remote.
Right: only the two metrics on the node itself. With --control the scraper has the folder's read-only token, and gets all.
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
    response = connection.getresponse()
    shown = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line.startswith("floodwall_"))
    is_right = shown.get("floodwall_controller_has_leader") == "0" and "floodwall_ready" in shown and (len(shown) > 2) == CONTROL
    finish(is_right, f"/metrics gave {response.status} with {len(shown)} figures after {time.time() - began:.1f} s")
