"""The alerts on a cluster that sees nothing fire when its routers stop, and when the controllers' clocks are set far back."""

from alerts_rig import *

own_network()
cluster = Cluster(CUSTOMERS)
os.environ["FLOODWALL_CLOCK_SKEW_DIR"] = cluster.root
with cluster:
    watch = Watch(cluster)
    watch.expect(480,
                 FloodwallNoFlows=lambda: setattr(watch.traffic, "is_over", True),
                 FloodwallWindowsStalled=lambda: move_clocks(cluster, -900, *cluster.role("controller")))
watch.judge()
