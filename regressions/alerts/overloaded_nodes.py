"""Each alert on overload fires in a storm on 60,000 hosts, while a replica and a controller get little processor time."""

from alerts_rig import *
from busy_rig import CacheRouter

own_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,200k,,\nbolt,198.19.0.0/16,200k,unlimited,unlimited\n")


def storm():
    router = CacheRouter(cluster, 1, 1000, False)
    for first in itertools.cycle(range(0, 60000, 1000)):
        router.send([(0xC6130000 + first + number, 700, time.time(), time.time()) for number in range(1000)])
        time.sleep(0.03)


with cluster:
    watch = Watch(cluster)
    watch.expect(400,
                 FloodwallStormTooLarge=threading.Thread(target=storm, daemon=True).start,
                 FloodwallReplicaBehind=lambda: ration(cluster, "aggregator-0-0", 0.09, 0.01),
                 FloodwallControllerOverloaded=lambda: ration(cluster, "controller-2", 0.45, 0.05))
watch.judge()
