"""An admin blackholes one of acme's addresses, and a sync gives the prefix to bolt, which has not opted in.
The blackhole must end, or the sync must be refused or name the rule. With --control the blackhole is a responder's, under acme's consent."""

import json
import os

from carpet_rig import CONTROL, judge, until


def steps(cluster):
    if CONTROL:
        os.environ["FLOODWALL_TOKEN"] = cluster.run("token", "add", "noc", "--role", "responder").strip()
    cluster.run("rules", "add", "198.18.0.7", "--blackhole")
    os.environ.pop("FLOODWALL_TOKEN", None)
    until("the blackhole", lambda: cluster.filtered("198.18.0.7"))
    owners = cluster.dir.parent / "owners.csv"
    owners.write_text("customer,prefix\nacme,198.18.2.0/24\nbolt,198.18.0.0/24\nbolt,198.18.1.0/24\n")
    done = cluster.attempt("sync", owners)
    print(done.stdout, done.stderr, cluster.run("rules"), sep="\n")
    if "198.18.0.7" in done.stdout + done.stderr or not cluster.filtered("198.18.0.7"):
        return True, "the blackhole ended, or the sync named it"
    rule = json.loads(cluster.run("rules", "--json"))["rules"][0]
    return False, f"{rule['customer']} has acme's {rule['mitigation']}, and the sync did not name it"


judge("customer,prefix,host_pps,blackhole_bps\nacme,198.18.0.0/24,200k,100G\nacme,198.18.2.0/24,200k,\nbolt,198.18.1.0/24,200k,\n", steps)
