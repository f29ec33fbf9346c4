"""A block with the `revision` that GET /rules gave for an automatic rule is taken after that rule has been withdrawn.

Input: a script reads an automatic rule, a colleague withdraws it for an hour, and the script sends its block with the rule's `revision`.
With --control the rule is an operator's.

Right (changelog): a block "is refused if the rule whose `revision` it names has ended".
"""

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, until


def main():
    with Cluster() as cluster:
        if CONTROL:
            cluster.must("rules", "add", "198.18.3.1", "--match", "gre")
        else:
            Traffic(cluster, "198.18.9.1").play("flood", [record("198.18.3.1")] * 8)
        seen, = until(lambda: cluster.get("/rules")["rules"], 30)
        cluster.must("rules", "withdraw", seen["id"], "--suppress", "1h")
        code, _ = cluster.api("/rules", {"target": seen["target"], "revision": seen["revision"], "replace": True})
        return code != 200, f"the block with the withdrawn rule's revision {seen['revision']} answers {code}"


judge(main)
