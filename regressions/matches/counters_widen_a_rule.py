"""An edge that counts no drops has its rule widened, and a flood that passes even then is reported.

Input: a switch sends sFlow at 1 in 10 for two hosts, each with a flood of 6,000 packets a second. Its samples are 100 bytes longer
than the packets that reach the nftables edge. The second host's flood does not cross that edge at all.
Right: the first flood comes to be stopped, and `/problems` names the second host alone.
With --control the samples are true and both floods cross the edge, so the rules keep their narrow matches and none is named.
"""

from packets_rig import *

OTHER = "198.18.1.7"


def datagram(host, size, whose):
    return ip(stranger(), host, 17, udp(high_port(), 4500, size), whose)


def named():
    said = json.dumps(cluster.api("/problems"))
    return [host for host in (HOST, OTHER) if host in said]


cluster, switch, line = router(), rig.Sflow(), Line()
address, port = cluster.nodes["collector-0"]["flows"].split(":")
cluster.flows = (address, int(port))
with cluster:
    passed, hosts = collections.Counter(), []
    for tick, (_, elapsed) in enumerate(rig.ticks(40 if CONTROL else 100)):
        flooded = [HOST, OTHER] * (elapsed >= 8)
        sampled = [datagram(host, random.randrange(40, 600), USUAL) for host in (HOST, OTHER)]
        sampled += [datagram(host, 900 if CONTROL else 1000, FLOOD) for host in flooded * 12]
        samples = [switch.sample([rig.raw_header(rig.ethernet(it)[:128], len(it) + 18)], rate=10) for it in sampled]
        for first in range(0, len(samples), 7):
            switch.send(cluster, switch.datagram(samples[first:first + 7]))
        passed += line.send([datagram(host, 900, FLOOD) for host in flooded[:1 + CONTROL]] * 120)
        if tick % 100 == 99:
            hosts, passing, passed = named(), passed[FLOOD] / 2, collections.Counter()
            if hosts and passing < LIMIT:
                break
    matches = cluster.rules()[HOST + "/32"]["matches_text"]
finish(passing < LIMIT and hosts == [OTHER] * (not CONTROL) and ("length" in str(matches)) == CONTROL,
       f"{passing:.0f} packets a second pass {matches}, and the problems name {hosts}")
