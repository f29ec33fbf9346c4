"""The alert on a pause fires once blocking has been paused for ten minutes, and that on backups once the last is days old."""

from alerts_rig import *

own_network()
with Cluster(CUSTOMERS) as cluster:
    watch = Watch(cluster)
    watch.expect(780, FloodwallBlockingPaused=lambda: cluster.cli("rules", "pause"),
                 FloodwallBackupOld=lambda: cluster.api("/backups", {"taken_at": int(time.time() - 3 * 86400) * 1000}))
watch.judge()
