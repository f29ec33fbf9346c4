"""An nftables edge has two joined bridges (which no traffic crosses) and two rate-limited hosts. Its enforcer is restarted, and a third host is flooded.

Right: the flood is blocked within 3 s. The control has one rate-limited host. With SAVE=1, `nft list ruleset` must load after a reboot, before the bridges exist."""
import signal

from story_rig import *

line, cluster = stage_cluster()
for command in ("add br0 type bridge", "add br1 type bridge", "add p0 type veth peer name p1", "set p0 master br0", "set p1 master br1"):
    sh("ip", "link", *command.split())
with cluster:
    stage = Stage(cluster, line)
    for host in ["198.18.0.8", "198.18.0.9"][CONTROL:]:
        cluster.add(host, matches=["udp"], rate_limit_bps=2_000_000)
    need(lambda: all(it["state"] == "installed" for it in cluster.rules().values()), 10, "the filters")
    if os.environ.get("SAVE"):
        loaded = subprocess.run(["unshare", "--net", "nft", "-f", "-"], input=sh("nft", "list", "ruleset"), text=True, capture_output=True)
        finish(loaded.returncode == 0, f"loading the saved ruleset says {loaded.stderr!r}")
    cluster.signal("enforcer-0", signal.SIGTERM)
    time.sleep(2)
    cluster.start("enforcer-0")
    stage.streams += [(HOST, "udp", 500, stage.now() + 5, 999)]
    time.sleep(45)
    passed = stage.passed[HOST, "udp"].total()
    finish(passed < 1500, f"{passed} of {stage.sent[HOST, 'udp'].total()} packets passed in 40 s; {[it['faults'] for it in cluster.api('/problems')['problems']]}")
