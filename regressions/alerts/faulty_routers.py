"""Each alert on routers and their export fires for a real router with that fault."""

from alerts_rig import *
from rig import Sflow

own_network()
with Cluster(CUSTOMERS) as cluster:
    watch, usual = Watch(cluster), [record("198.18.201.1")]
    silent = Traffic(cluster, "198.18.202.1", 1)
    stranger, lossy, unreadable, slow, late = (load_rig.Router(cluster, number) for number in range(2, 7))
    both, agent = load_rig.Router(cluster, 7), Sflow()
    agent.agent = both.socket.getsockname()[0]

    def lose():
        lossy.sequence += 5
        lossy.send(usual)

    def export_twice():
        both.send(usual)
        both.socket.sendto(agent.datagram([agent.plain("198.18.201.1")]), both.to)

    def start_losing():
        repeat(0.2, lose)

    watch.expect(780,
                 FloodwallDatagramsRefused=lambda: repeat(1, lambda: stranger.socket.sendto(b"not a flow", stranger.to)),
                 FloodwallExporterSilent=lambda: time.sleep(10) or setattr(silent, "is_over", True),
                 FloodwallExporterLosing=start_losing,
                 FloodwallWindowsPartial=start_losing,
                 FloodwallExporterUnusable=lambda: repeat(1, lambda: unreadable.datagram(999, bytes(40))),
                 FloodwallExporterSlow=lambda: repeat(0.2, lambda: slow.send(usual, lag=20)),
                 FloodwallRecordsTooLate=lambda: repeat(0.2, lambda: late.send(usual, lag=200)),
                 FloodwallRouterMayCountTwice=lambda: repeat(0.1, export_twice))
watch.judge()
