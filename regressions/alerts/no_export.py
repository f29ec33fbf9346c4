"""The alerts on a cluster that sees nothing fire when its routers stop, and when its collector hangs while its replicas hardly run."""

from alerts_rig import *


def hang():
    cluster.signal("collector-0", signal.SIGSTOP)
    for name in cluster.role("aggregator"):
        ration(cluster, name, 2, 0.2)


own_network()
with Cluster(CUSTOMERS) as cluster:
    watch = Watch(cluster)
    watch.expect(300, FloodwallNoFlows=lambda: setattr(watch.traffic, "is_over", True))
    watch.expect(480, FloodwallWindowsStalled=hang)
watch.judge()
