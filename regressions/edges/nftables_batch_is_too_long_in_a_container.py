"""In a container with its own user namespace, an nftables edge that has lost its table never gets any filter back.

Input: the cluster runs in a user and a network namespace, as in an unprivileged LXC or Podman container. An operator adds 500
rules, and one on a prefix with 4,000 other customers' rows inside it. The ruleset is then flushed, as a reboot or a reload of the firewall does, and one rule is added.
Right: the kernel has all the filters again, and every rule is `installed`.
With --control there is no user namespace.
"""

import os
import sys

if "--control" not in sys.argv and "IN_CONTAINER" not in os.environ:
    os.execvpe("unshare", ["unshare", "--map-root-user", sys.executable, *sys.argv], os.environ | {"IN_CONTAINER": ""})

from edges_rig import *

COUNT = 500
own_network()
rows = "".join(f"c{n},2001:db8:100:{2 * n:x}::/64,200k\n" for n in range(4000))
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nacme,2001:db8:100::/40,200k\n" + rows, ['{ kind = "nftables" }'])
held = lambda: sh("nft", "list", "ruleset").count("jump to_")
with cluster:
    for n in range(COUNT - 1):
        cluster.add(f"198.18.{n // 250}.{n % 250 + 1}", protocols=["udp"])
        if n % 100 == 99:
            wait_for(lambda n=n: held() > n, 60, 0.5) or broken("the first installation failed")
    cluster.add("2001:db8:100::/40", protocols=["udp"])
    sh("nft", "flush", "ruleset")
    cluster.add("198.18.9.9", protocols=["udp"])
    states = lambda: {rule["state"] for rule in cluster.rules().values()}
    wait_for(lambda: held() > COUNT and states() == {"installed"}, 60, 1)
    left, listed = held(), states()
    print(cluster.run("status"))
finish(left > COUNT and listed == {"installed"}, f"after a flush, the kernel has {left} of {COUNT + 1} filters, and the rules are {listed}")
