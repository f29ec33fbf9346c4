"""A replaced machine's working edge is cleared as soon as the new enforcer connects, though that one's edge carries nothing.

Input: three machines, one with a GoBGP edge, and an operator's rule. That machine is replaced by docs/nodes.md while it
still runs. The new machine's GoBGP is not up yet. (It has another port here, since the machines share one loopback.)
It needs `gobgpd` and `gobgp`, in a network namespace of its own.

Right (P3): the rule is in force, so some edge goes on carrying it. With --control the new enforcer is not started.
"""

import subprocess
import time

from ops_rig import (
    CONTROL,
    HOSTS,
    Cluster,
    NotJudged,
    judge,
    machines,
    read,
    say,
    until,
    write,
)

VICTIM, ROUTER, EDGE = "198.18.2.7", 50059, 'edge.kind = "bgp"\nedge.api = "127.0.0.1:50051"\nedge.flowspec = {}\n'


def is_announced():
    return VICTIM in subprocess.run(["gobgp", "-p", str(ROUTER), "global", "rib", "-a", "ipv4-flowspec"], capture_output=True, text=True).stdout


def start_gobgp(cluster, api, router_id, port, neighbor):
    path = f"{cluster.root}/gobgpd-{api}.toml"
    write(path, f'[global.config]\nas = 64500\nrouter-id = "{router_id}"\nport = {port}\n[[neighbors]]\n{neighbor}\n'
                'afi-safis = [{ config.afi-safi-name = "ipv4-flowspec" }, { config.afi-safi-name = "ipv6-flowspec" }]\n')
    cluster.processes[path] = subprocess.Popen(["gobgpd", "-f", path, "--api-hosts", f"127.0.0.1:{api}", "--pprof-disable"], stdout=subprocess.DEVNULL)


def main():
    with Cluster(hosts=machines()) as cluster:
        start_gobgp(cluster, 50051, "192.0.2.1", 1790, 'config = { neighbor-address = "127.0.0.9", peer-as = 64500 }\ntransport.config.passive-mode = true')
        start_gobgp(cluster, ROUTER, "192.0.2.2", -1, 'config = { neighbor-address = "127.0.0.1", peer-as = 64500 }\n'
                    'transport.config = { local-address = "127.0.0.9", remote-port = 1790 }\ntimers.config.connect-retry = 1')
        toml = cluster.dir + "/floodwall.toml"
        write(toml, read(toml).replace('name = "enforcer-0"\n', 'name = "enforcer-0"\n' + EDGE))
        cluster.must("reload")
        cluster.copy_bundles()
        cluster.stop("enforcer-0")
        cluster.start("enforcer-0")
        cluster.must("rules", "add", VICTIM)
        if not until(is_announced, 40):
            raise NotJudged("the rule did not reach the router")
        moved = cluster.on(HOSTS[2])
        cluster.processes.update({"old " + name: cluster.processes.pop(name) for name in moved})
        cluster.must("replace", HOSTS[2], "127.0.5.4")
        write(toml, read(toml).replace(":50051", ":50052"))
        cluster.must("reload")
        cluster.learn()
        cluster.copy_bundles(*HOSTS[:2], "127.0.5.4")
        cluster.start(*(name for name in moved if not (CONTROL and name == "enforcer-0")))
        time.sleep(15)
        say(cluster.log("enforcer-0").splitlines()[-1:])
        states = [rule["state"] for rule in cluster.get("/rules")["rules"]]
        return is_announced(), f"the router {'has' if is_announced() else 'has lost'} the route; rules: {states}"


judge(main)
