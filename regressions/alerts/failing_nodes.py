"""Each alert on nodes fires when real ones are killed, frozen, wiped or given a wrong clock."""

import shutil

from alerts_rig import *

own_network()
cluster = Cluster(CUSTOMERS, collectors=2)
os.environ["FLOODWALL_CLOCK_SKEW_DIR"] = cluster.root


def set_clock_ahead():
    with open(cluster.root + "/enforcer-0", "w") as out:
        out.write("5000")


def overflow_socket():
    router = load_rig.Router(cluster, 1, collector=1)
    cluster.signal("collector-1", signal.SIGSTOP)
    for _ in range(8000):
        router.socket.sendto(bytes(60000), router.to)
    cluster.signal("collector-1", signal.SIGCONT)


def lose_two_replicas():
    cluster.signal("aggregator-0-0", signal.SIGKILL)
    cluster.signal("aggregator-0-1", signal.SIGKILL)


def unseat_and_then_lose_leaders():
    while "FloodwallLeaderUnsteady" not in watch.firing():
        leader = wait_for(cluster.leader, 60)
        cluster.signal(leader, signal.SIGSTOP)
        time.sleep(6)
        cluster.signal(leader, signal.SIGCONT)
        time.sleep(4)
    cluster.signal("controller-0", signal.SIGKILL)
    cluster.signal("controller-1", signal.SIGKILL)
    shutil.rmtree(os.path.join(cluster.dir, cluster.nodes["controller-1"]["data_dir"]))
    cluster.start("controller-1")


with cluster:
    watch, unseat = Watch(cluster), threading.Thread(target=unseat_and_then_lose_leaders, daemon=True).start
    watch.expect(780,
                 FloodwallNodeClockWrong=set_clock_ahead,
                 FloodwallCollectorDropping=lambda: repeat(20, overflow_socket),
                 FloodwallNodeDown=lose_two_replicas,
                 FloodwallShardWithoutMajority=lose_two_replicas,
                 FloodwallLeaderUnsteady=unseat,
                 FloodwallNoLeader=unseat,
                 FloodwallNodeNotReady=unseat)
watch.judge()
