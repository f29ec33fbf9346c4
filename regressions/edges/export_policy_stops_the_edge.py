"""With any export policy and many routers, a BGP edge blocks late or not at all.

Input: one GoBGP with 400 iBGP sessions and an export policy that only sets a local preference. An operator blocks five protocols
on 500 hosts, which takes 2,500 of the 3,000 routes. Another customer's host is then flooded for 30 s.
Right: the flood is blocked within 3 s.
With --control GoBGP has no export policy.
"""

from concurrent.futures import ThreadPoolExecutor

from connectors_rig import *

ROUTERS, RULES, HOST = int(os.environ.get("ROUTERS", 400)), 500, "198.19.0.7"
POLICY = """[global.apply-policy.config]
export-policy-list = ["prefer"]
default-export-policy = "accept-route"
[[policy-definitions]]
name = "prefer"
[[policy-definitions.statements]]
actions.route-disposition = "accept-route"
actions.bgp-actions.set-local-pref = 200
"""
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,200k\n",
                  [bgp_edge(more="flowspec = {}, exports_discarded = true")])
daemon = Gobgp(cluster.root, 0, ["ipv4-flowspec"])
cluster.others.append(daemon)
daemon.stop()
with open(daemon.path, "a") as out:
    out.writelines(f'[[neighbors]]\nconfig = {{ neighbor-address = "{address}", peer-as = 64500 }}\n'
                   'transport.config.passive-mode = true\nafi-safis = [{ config.afi-safi-name = "ipv4-flowspec" }]\n'
                   for address in Sinks.addresses(ROUTERS - 1))
    out.write("" if CONTROL else POLICY)
daemon.start()
router = Router(daemon.bgp_port)
need(lambda: router.is_up and sh("gobgp", "neighbor", check=False).count("Active") == ROUTERS - 1, 30, "GoBGP's start")
Sinks(daemon.bgp_port, ROUTERS - 1)
need(lambda: sh("gobgp", "neighbor").count("Establ") == ROUTERS, 30, "the sessions")
with cluster, ThreadPoolExecutor(16) as pool:
    traffic = Traffic(cluster, "198.18.200.1")
    add = lambda n: cluster.add(f"198.18.{n // 100}.{n % 100 * 2 + 1}", protocols=["udp", "tcp", "icmp", "gre", "esp"])
    list(pool.map(add, range(RULES)))
    wait_for(lambda: len(router.routes) == 5 * RULES, 60)
    time.sleep(15)
    held = len(router.routes)
    began = flood(traffic, HOST, 600_000)
    is_blocked = wait_for(lambda: any(route[0][1] == ipaddress.ip_network(HOST) for *_, route, _ in router.log[-20:]), 30)
    took = time.time() - began
    if HOST + "/32" not in cluster.rules():
        broken("the flood has no rule")
    print(cluster.run("status"), cluster.log("enforcer-0")[-600:])
finish(is_blocked and took <= 3, f"with {held} routes the flood was {'' if is_blocked else 'not '}blocked in {took:.1f} s")
