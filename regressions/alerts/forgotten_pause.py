"""The alert on a pause fires once blocking has been paused for ten minutes."""

from alerts_rig import *

own_network()
with Cluster(CUSTOMERS) as cluster:
    watch = Watch(cluster)
    watch.expect(780, FloodwallBlockingPaused=lambda: cluster.cli("rules", "pause"))
watch.judge()
