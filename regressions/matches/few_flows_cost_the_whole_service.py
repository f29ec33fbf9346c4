"""Behind the manual's softflowd, a flood of a dozen steady flows can get a rule on all of UDP, which is never narrowed.

Input: real packets. Each of eight hosts serves UDP port 443 in packets of 420 bytes, at half of its limit (worth 200).
One after another, they get three times that limit in twelve steady flows to port 5000, in packets of 220 bytes.
Right: 20 s after the last began, every flood is dropped and every service passes.
The packets cross no edge, whose counters would then show a miss, so the edge is simulated and the matches are judged.
With --control each packet of a flood has a random source port. With --pmacct the exporter is the manual's pmacct.
"""

from pmacct_rig import *

HOSTS = [f"198.18.{number}.7" for number in range(8)]
own_network()
service = {host: [udp(host, port, 443, 400)[0] for port in range(30000, 30200)] for host in HOSTS}
attack = {host: [udp(host, port, 5000, 200)[0] for port in range(1024, 1024 + (10000 if CONTROL else 12))] for host in HOSTS}
some = lambda kind, hosts, count: [packet for host in hosts for packet in random.choices(kind[host], k=count)]
with Cluster(CUSTOMERS, ['{ kind = "simulated" }']) as cluster:
    show = probe(cluster, "--pmacct" not in sys.argv)
    began = time.time()
    for flooded, seconds in [(0, 25), *((number, 1.3) for number in range(1, 8)), (8, 20)]:
        play(show, seconds, lambda: some(service, HOSTS, 20) + some(attack, HOSTS[:flooded], 120))
    time.time() - began < 55 or broken("this machine held the traffic up")
    rules = cluster.rules()
    len(rules) == 8 or broken(f"the rules are {list(rules)}")
    print(cluster.run("rules"))
    hits = lambda host, sport, dport, length: any(
        all(low <= value <= high for value, (low, high) in [(value, match.get(field) or (0, 65535)) for field, value in
                                                            [("src_port", sport), ("dst_port", dport), ("length", length)]])
        and not match.get("fragment") for match in rules[host + "/32"]["matches"])
    lost = [host for host in HOSTS if sum(hits(host, port, 443, 420) for port in range(30000, 30200)) > 100]
    leaking = [host for host in HOSTS if not hits(host, 1024, 5000, 220)]
    for host in lost:
        print(host, [step["what"] for step in cluster.api("/rules/" + rules[host + "/32"]["id"])["timeline"]])
finish(not lost and not leaking, f"{len(lost)} of 8 services are dropped, by {[rules[host + '/32']['matches_text'] for host in lost]}, and {len(leaking)} floods pass")
