"""What the cases on attack records share, on top of api_rig: paced floods from a prompt router or a flow cache."""

import html
import re
import struct
import threading

import rig
from api_rig import *


def pace(hosts, protocol, samples, begin, end, **rest):
    """A source for `Traffic.play`: so many samples a second to each host, from one Unix time to another."""
    def source(tick):
        counts = [(host, (tick + n + 1) * samples // 100 - (tick + n) * samples // 100) for n, host in enumerate(hosts)]
        return [record(host, protocol, count, **rest) for host, count in counts if count] if begin <= time.time() < end else []
    return source


class Cache(threading.Thread):
    """An IPFIX router that announces its active timeout, and exports each flow that often with its true start and end."""

    def __init__(self, cluster, background, timeout):
        super().__init__(daemon=True)
        host, port = cluster.nodes["collector-0"]["flows"].split(":")
        cluster.flows = (host, int(port))
        self.cluster, self.background, self.timeout, self.held = cluster, background, timeout, []
        self.start()

    def flow(self, host, protocol, samples, begin, end):
        self.held.append([begin, end, host, protocol, samples, 40000 + len(self.held)])

    def run(self):
        router, began = rig.Templated(10), time.time()
        for tick, _ in rig.ticks(3600, 0.04):
            now, sets = time.time(), []
            if tick % 20 == 0:
                sets = [router.template(), router.options([(34, 4), (36, 2)], [{34: 1000, 36: self.timeout}])]
            flows = [router.flow(self.background, 1, 100, max(began, now - self.timeout), now, {7: 1024 + tick % 30000})]
            for held in self.held:
                begin, end, host, protocol, samples, port = held
                if begin < end and now >= begin + self.timeout and len(flows) < 25:
                    held[0] = upto = min(end, begin + self.timeout)
                    flows.append(router.flow(host, samples * (upto - begin), 100, begin, upto - 0.001, {4: protocol, 7: port}))
            router.send(self.cluster, router.datagram(*sets, router.data(flows)))


def report(cluster, attack_id):
    """The facts at the top of the customer's report."""
    page = must(cluster, f"/attacks/{attack_id}/report")
    return {name: html.unescape(re.sub("<.*?>", " | ", text)) for name, text in re.findall("<dt>(.*?)</dt><dd>(.*?)</dd>", page)}


def reload(cluster, customers):
    """Applies a customer file, and waits until it is in effect."""
    sleep_until(must(cluster, "/reload", {"customers": customers, "based_on": must(cluster, "/plans")["version"]})["from"] + 1)


def wait_saved(cluster, minute):
    until(lambda: (answer := api(cluster, f"/minutes/{minute}"))[0] == 200 and answer[1]["saved"], 240, "the saved minute")


sent_records = []


def counted(source):
    """Notes what a source sends, since a router that is held up skips ticks."""
    def noting(tick):
        sent_records.extend(records := source(tick))
        return records
    return noting


def packets_sent():
    return sum(samples * rate for samples, _, rate in (struct.unpack("!III", it[-12:]) for it in sent_records))


def volume_holds(cluster, end):
    """Judges the period's volume, once the records of floods that end then are saved, and their rules are withdrawn."""
    sleep_until(end + 10)
    for rule in must(cluster, "/rules")["rules"]:
        must(cluster, f"/rules/{rule['id']}", method="DELETE")
    time.sleep(10)
    volume = must(cluster, "/summary")["summary"]["volume"]
    sent = packets_sent()
    least, most = volume["at_least"]["packets"], volume["at_most"]["packets"]
    return 0.95 * least <= sent <= 1.05 * most, f"{sent:,} packets were sent, and the volume is {least:,} to {most:,}"
