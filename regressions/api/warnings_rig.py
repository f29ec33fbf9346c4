"""Links and warnings on a loopback cluster. Standard library only. Needs root and `ip`."""

import types

import rig
from edges_rig import *
from load_rig import Traffic, record
from rig import Sflow, Templated, ticks, words  # noqa: F401

HOST = "198.18.0.7"
ACME = "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,200k,2G\n"


def number_of(address):
    return int(ipaddress.ip_address(address))


def alerts(cluster, kind):
    return [it for it in cluster.api("/alerts")["alerts"] if it["kind"] == kind]


def link_cluster(router, speed="1G"):
    """Interface 1 of this router is a link, with a warning at 90%."""
    own_network()
    cluster = Cluster(ACME, hooks=f'[[exporters.router]]\naddress = "{router}"\ninterfaces = {{ 1 = {{ name = "core", speed = "{speed}" }} }}\n')
    cluster.edit(lambda text: text.replace("[limits]", '[limits]\nlink_alert = "90%"', 1))
    return cluster


def pseudowire(length):
    """The start of an Ethernet frame of this length, which carries another under one MPLS label and a control word."""
    return rig.ethernet(words(1000 << 12 | 0x100 | 64, 0) + rig.ethernet(rig.ip_packet("100.64.1.1", length=length - 40)), 0x8847)[:128]


def judge_link(cluster, load):
    """`load` is the link's true share of its speed."""
    window = cluster.api(f"/windows/{int(time.time()) - 5}?by=interface")
    row, is_warned = next(iter(window["rows"]), {"load": 0, "exact": True}), bool(alerts(cluster, "link"))
    is_marked = window["status"] != "complete" or not row["exact"]
    finish(is_warned or is_marked, f"a link at {load:.0%} reads {row['load']:.0%}, {'exact' if row['exact'] else 'not exact'} in a "
                                   f"{window['status']} window, and has {'a' if is_warned else 'no'} warning")


def judge_long_flows(cluster, router, flows, timeout, rate, seconds):
    """So many flows of 1,400-byte packets fill a link of 10 Gbit/s, each to a host of its own. A cache cuts them one after another."""
    to, sent, packets = collector(cluster), 0, round(880_000 * timeout / flows / rate)
    for number, elapsed in ticks(seconds, 0.05):
        if number % 20 == 0:
            router.send(to, router.datagram(router.template(), router.rate(rate)))
            if alerts(cluster, "link"):
                finish(True, f"the full link has a warning after {elapsed:.0f} s")
        due = int(elapsed * flows / timeout)
        cut = [router.flow(f"100.64.{it % flows // 250}.{it % flows % 250 + 1}", packets, 1400, start=time.time() - timeout) for it in range(sent, due)]
        for first in range(0, len(cut), 25):
            router.send(to, router.datagram(router.data(cut[first:first + 25])))
        sent = due
    window = cluster.api(f"/windows/{int(time.time()) - timeout - 8}?by=interface")
    row = window["rows"][0] if window["rows"] else broken("the link has no count")
    finish(False, f"after {seconds} s the link has no warning, though it reads {row['load']:.0%}, "
                  f"{'exact' if row['exact'] else 'not exact'} in a {window['status']} window")


def near_limits(cluster, records):
    """Sends these records 80 times a second, so that each is 80 kpps, beside a witness that is at 80% of a host's limit.

    Returns the other customers' warnings a little after the witness has got its own.
    """
    traffic = Traffic(cluster, "100.64.0.1")
    traffic.play("steady", lambda tick: [record("198.19.9.7"), *records] * (tick % 5 > 0))
    is_witness = lambda it: it["customer"] == "witness"
    wait_for(lambda: any(map(is_witness, alerts(cluster, "near_limit"))), 480, every=2) or broken("the witness got no warning")
    time.sleep(70)
    (cluster.rules() or alerts(cluster, "flood")) and broken("the traffic passed a limit")
    return [it for it in alerts(cluster, "near_limit") if not is_witness(it)]


def collector(cluster, number=0):
    host, port = cluster.nodes[f"collector-{number}"]["flows"].split(":")
    return types.SimpleNamespace(flows=(host, int(port)))
