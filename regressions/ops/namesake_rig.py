"""After a backup, acme's name goes to a new customer on other addresses, or with --control another name does. A restore undoes that."""

import json
import shutil
import time

from ops_rig import CONTROL

ROWS = "customer,prefix,host_pps\nacme,198.18.0.0/24,200k\nbolt,198.18.9.0/24,200k\n"
VICTIM, NAME = "198.19.7.7", "zeta" if CONTROL else "acme"


def give_the_name_away(cluster):
    """Returns the minute in which that was done."""
    cluster.must("customer", "remove", "acme")
    cluster.must("customer", "set", NAME, "198.19.7.0/24", "host_pps=200k")
    return int(time.time()) // 60 * 60


def restore_keeping_attacks(cluster, name):
    shutil.move(cluster.data(name) + "/attacks.redb", cluster.root + "/newer")
    cluster.restore(name)
    shutil.move(cluster.root + "/newer", cluster.data(name) + "/attacks-newer.redb")


def verdict(cluster, minutes=()):
    """It is right if a new token for the first acme shows none of the other customer's addresses."""
    token = cluster.must("token", "add", "first-acme", "--customer", "acme").strip()
    time.sleep(8)
    paths = ["/attacks", "/incidents", *(f"/minutes/{it}?by=host" for it in minutes)]
    shown = [path for path in paths if "198.19.7." in json.dumps(cluster.api(path, token=token)[1])]
    return not shown, f"the first acme's token shows the other customer in {shown}"
