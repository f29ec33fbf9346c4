"""Adding an enforcer must not hold the rules whose floods are over.

Input: a flood of 3 s. 45 s after it an enforcer is added as docs/nodes.md says: `add`, start the node, `reload`.
Right: the rule goes 60 to 65 s after its flood. The control adds a collector instead.
"""

import json
import time

from rules_rig import CONTROL, Cluster, Edge, broken, finish, wait_for

with Cluster() as cluster:
    edge = Edge(cluster)
    time.sleep(6)
    edge.flood("flood", ["198.18.1.2"])
    time.sleep(3)
    edge.end("flood")
    ended = time.time()
    time.sleep(45)
    if not cluster.held():
        broken("no rule")
    cluster.cli("add", "collector" if CONTROL else "enforcer")
    for node in json.loads(cluster.cli("nodes", "--json")):
        if node["name"] not in cluster.nodes:
            cluster.nodes[node["name"]] = node
            cluster.start(node["name"])
    print(cluster.cli("reload"))
    print([(rule["live"]["quiet_seconds"], rule["live"]["held"]) for rule in cluster.rules().values()])
    wait_for(lambda: not cluster.held(), 80, 0.2)
    after = time.time() - ended
finish(after < 67, f"the filter went {after:.0f} s after its flood")
