"""Each alert on blocking and hooks fires for a real edge, flood or receiver with that fault."""

from alerts_rig import *

own_network()
receiver, answers = Receiver(lambda path, _: (answers.get(path, 200), {})), {}
hooks = "".join(f'[[hook]]\nname = "{name}"\nurl = "{receiver.url}/{name}"\n' for name in ("down", "picky"))
cluster = Cluster(CUSTOMERS, [bgp_edge()], hooks, settings={"budget": 200})
daemon, _ = cluster.gobgp(families=["ipv4-flowspec"])


def post_no_drops():
    flood(watch.traffic, "198.18.0.8", 600_000)
    repeat(1, lambda: cluster.ask("enforcer-0", "/api/v1/drops", {"drops": []}))


with cluster:
    watch = Watch(cluster)
    watch.expect(480,
                 FloodwallFloodNotStopped=post_no_drops,
                 FloodwallFloodNotBlocked=lambda: flood(watch.traffic, "198.19.0.7", 600_000),
                 FloodwallRulesNotInstalled=lambda: flood(watch.traffic, "2001:db8:100::7", 600_000),
                 FloodwallHookMissedEvents=lambda: answers.update({"/picky": 422}),
                 FloodwallHookFailing=lambda: answers.update({"/down": 503}))
    watch.expect(300,
                 FloodwallEdgeFailing=daemon.stop,
                 FloodwallRuleBudgetLow=lambda: [cluster.add(f"198.18.{number}.99") for number in range(165)])
watch.judge()
