"""An operator follows each row of docs/keys.md under floods that have automatic matches and operators' matches.

Right: every step works, each old token and key is refused from the moment that the page gives, nothing that was stored is lost,
and both edges keep their filters throughout.
"""

import shutil
import time

from manual_rig import Cluster
from network_rig import ADDRESSES
from ops_rig import copy_folder, judge

EVERY = ["controller", "enforcer"]


def check_refused(cluster, name):
    """Starts a node from the files that its machine has."""
    cluster.stop(name)

    def is_up():
        return any(node["name"] == name and node["up"] for node in cluster.get("/status")["nodes"])

    cluster.demand(name + " is down", lambda: not is_up())
    cluster.start(name)
    time.sleep(5)
    cluster.demand(f"the old key of {name} is refused", lambda: not is_up(), 0)


def main():
    with Cluster() as cluster:
        cluster.fill()
        cluster.step("replacing a named token")
        old = cluster.tokens["kept"]
        cluster.follow("token", "revoke", "kept")
        cluster.add_token("kept")
        cluster.check_token("the old token", old, 401)
        cluster.check_token("the new token", cluster.tokens["kept"], 200)
        before = cluster.snapshot()

        cluster.step("renewing the folder's tokens")
        old = cluster.token
        cluster.follow("token", "--renew")
        cluster.learn()
        cluster.copy_bundles()
        cluster.restart("controller-0")
        cluster.check_token("the old token", old, 401)
        cluster.check_token("the new token", cluster.token, 200)
        cluster.restart("controller-1", "controller-2", *cluster.role("enforcer"))
        cluster.check_token("the old token", old, 401, EVERY)
        cluster.check_token("the new token", cluster.token, 200, EVERY)
        cluster.check_kept(before)

        for host in ADDRESSES:
            cluster.step("replacing the keys of " + host)
            stolen = copy_folder(f"{cluster.root}/machines/{host}", f"{cluster.root}/stolen/{host}")
            cluster.follow("replace", host, host)
            cluster.follow("reload")
            cluster.copy_bundles(host)
            cluster.stop(*cluster.on(host))
            cluster.start(*cluster.on(host))
            cluster.wait_ready()
            cluster.check_kept(before)
        shutil.copytree(stolen, f"{cluster.root}/machines/{host}", dirs_exist_ok=True)
        check_refused(cluster, "aggregator-0-2")
        cluster.copy_bundles(host)
        cluster.restart("aggregator-0-2")

        cluster.step("retiring a node")
        cluster.follow("add", "collector", "--on", host)
        cluster.learn()
        cluster.copy_bundles(host)
        cluster.start("collector-1")
        cluster.follow("reload")
        cluster.wait_for_status()
        cluster.follow("retire", "collector-1")
        cluster.follow("reload")
        check_refused(cluster, "collector-1")
        cluster.stop("collector-1")
        cluster.learn()

        cluster.step("replacing the authority")
        before, old = cluster.snapshot(), cluster.token
        cluster.stop(*cluster.role("controller"))
        cluster.follow("restore")
        cluster.restart_with_new_keys()
        cluster.check_kept(before, but=["/tokens"])
        for token in (old, *cluster.tokens.values()):
            cluster.check_token("an old token", token, 401, EVERY)
        cluster.add_token("kept")
        cluster.take_backup()
        cluster.add_customer("hale", "198.19.6.0/24")
        cluster.check_blocks_anew("198.19.6.1")
        return cluster.verdict()


judge(main)
