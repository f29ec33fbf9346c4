"""A description turns to the service when an order is added, stays behind when its flood moves, and gives part of a second as a rate.

Input: three hosts have 150 kpps of web traffic by an IPFIX router, and get 600 kpps of NTP by an sFlow agent. The agent stops
exporting the first host's flood once it is blocked. Six seconds in, the web traffic of the first two gets a rate limit, and the
third's flood moves to a second IPFIX router. With --control nothing is ordered, hidden or moved.

Right: each description names the router that carries the flood. Its rate is about 600 kpps, or is marked as a lower bound.
The moved flood has its true rate.
"""

from answers_rig import *

HIDDEN, EXPORTED, MOVED = HOSTS = ["198.18.0.7", "198.18.1.7", "198.18.2.7"]
AGENT, SECOND = "127.0.0.2", "127.1.0.2"


def sflow(cluster: Cluster, flooded: set[str]) -> None:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, agent = (host, int(port)), rig.Sflow()
    ntp = rig.transport(rig.UDP, ports=(123, 40000))
    for _ in rig.ticks(3600, 0.01):
        agent.send(cluster, agent.datagram([agent.plain("198.18.202.1")]))
        for target in list(flooded):
            agent.send(cluster, agent.datagram([agent.plain(target, 468, payload=ntp) for _ in range(6)]))


def main() -> tuple[bool, str]:
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
        (first, second), flooded = (Traffic(cluster, f"198.18.20{n}.1", n) for n in range(2)), set()
        threading.Thread(target=sflow, args=(cluster, flooded), daemon=True).start()
        first.play("web", pace(HOSTS, "tcp", 150, 0, 2**32))
        time.sleep(15)
        flooded.update(HOSTS)
        until(lambda: HIDDEN + "/32" in (cluster.filters() or {}), 20, "the block")
        CONTROL or flooded.remove(HIDDEN)
        until(lambda: len(blocked(cluster)) == 3, 20, "the rules")
        time.sleep(6)
        if not CONTROL:
            for host in (HIDDEN, EXPORTED):
                must(cluster, "/rules", {"target": host, "matches": ["tcp dst-port 443"], "rate_limit_bps": 10**9})
            second.play("ntp", pace([MOVED], "udp", 600, 0, 2**32, size=468, ports=(123, 40000)))
            flooded.remove(MOVED)
        time.sleep(28)
        stories = {rule["target"][:-3]: must(cluster, f"/rules/{rule['id']}") for rule in must(cluster, "/rules")["rules"]}
    said, is_right = [], True
    for host in HOSTS:
        top, is_rate = stories[host]["exporters"][0], stories[host]["described"].get("rates_complete", True)
        is_true = 510_000 < top["packets"] < 690_000 if is_rate else host != MOVED and top["packets"] < 690_000
        is_right &= is_true and top["share"] > 0.8 and top["key"] == (SECOND if host == MOVED and not CONTROL else AGENT)
        said.append(f"{host}: {top['share']:.0%} by {top['key']}, {'' if is_rate else 'at least '}{top['packets']:,} pps")
    return is_right, "; ".join(said)


judged(main)
