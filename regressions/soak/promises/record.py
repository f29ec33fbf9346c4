"""What load.py plays, and the record that it leaves."""

import collections
import functools
import ipaddress

from .tally import ZERO, Tally, load

LIMIT, TOTAL = 100_000, 300_000
PROTOCOLS = {"tcp": 6, "udp": 17, "icmp": 1, "gre": 47}
FLAGS = {"fin": 1, "syn": 2, "rst": 4, "psh": 8, "ack": 16, "urg": 32}
# Each router's format and collectors.
ROUTERS = [("ipfix", [0]), ("v5", [1]), ("v9", [2]), ("sflow", [0]), ("ipfix", [1, 2]), ("v9", [2, 0]), ("sflow", [0, 1]), ("v5", [1, 2])]
SHARDS, RESTARTS = ("aggregator0", "aggregator1"), ("kill", "term", "old", "empty")
# Hosts with steady traffic, whose limit a client moves above it and to 0.4 times it.
LOW_LIMIT = 60_000
LIMITED = {f"lim{n}": {"kind": "limit", "row": f"198.19.{8 + n}.0/24", "target": f"198.19.{8 + n}.9/32", "hosts": [f"198.19.{8 + n}.9"], "pps": 150_000, "limit": LOW_LIMIT, "hold": 60,
                       "shape": ("udp", 41000, 9999, 0, 100), "hidden": n % 2 == 1, "meddled": False, "ordered": False, "service": False, "routers": routers}
           for n, routers in enumerate([[4], [5, 7], [0, 1, 2], [6]])}
# Nothing to a customer is sent this near a second's boundary.
MARGIN = 0.08
SERVICE = ("tcp", 50000, 443, 16, 500)
ALERTS = ("alert", "outbound", "unlisted")


def group_of(node):
    return node.rsplit("-", 1)[0].replace("-", "")


def is_hit(matches, shape):
    """Whether a packet of this shape is dropped. The floods' senders are many, so a match with a source does not stop one."""
    protocol, sport, dport, flags, size = shape
    return any(match["protocol"] == protocol and not {"rate_limit_bps", "fragment", "src"} & match.keys()
               and all(match[key][0] <= value <= match[key][1] for key, value in (("src_port", sport), ("dst_port", dport), ("length", size)) if key in match)
               and all(bool(flags & FLAGS[name]) == (side == "set") for side, names in match.get("tcp_flags", {}).items() for name in names) for match in matches)


def shapes_of(flood):
    return [flood[it] for it in ("shape", "second") if it in flood]


def ordered_ports(matches):
    """Each order of an operator has a port of its own, by which it is known."""
    return {it["dst_port"][0] for it in matches if it.keys() <= {"protocol", "dst_port", "rate_limit_bps"} and 10000 < it.get("dst_port", [0])[0] < 30000 and it["dst_port"][1] < 30000}


def packets(count):
    return count["packets"] if count else 0


@functools.cache
def subnet_of(host):
    return str(ipaddress.ip_network(host + ("/48" if ":" in host else "/24"), strict=False))


class Record(Tally):
    def __init__(self, folder):
        super().__init__(folder)
        self.events, self.pauses = load(folder, "hook"), []
        self.truth, edges = {it["epoch"]: it for it in load(folder, "traffic")}, load(folder, "edges")
        self.looks, last = collections.defaultdict(list), {}
        for look in (it for it in edges if it["kind"] == "filters"):
            if look["filters"] != "same":
                last[look["edge"]] = look["filters"] and {target: (rule_id, matches) for target, rule_id, matches in look["filters"]} or (None if look["filters"] is None else {})
            if last[look["edge"]] is not None:
                self.looks[look["edge"]].append((look["sent"], look["got"], last[look["edge"]]))
        self.drops = [it for it in edges if it["kind"] == "drops"]
        self.routes_held = load(folder, "routes") if self.run["bgp"] else []
        self.by_target = {}  # each target's floods in order, since a long run uses some targets again
        self.run["floods"] += [{**it, "name": name, "spans": []} for name, it in LIMITED.items()]
        for flood in self.run["floods"]:
            flood["targets"] = [host + "/32" for host in flood["hosts"]] if flood["kind"] == "total" else [flood["target"]]
            for target in flood["targets"] if "is_second" not in flood else ():
                self.by_target.setdefault(target, []).append(flood)
        self.last_fault = max((fault["healthy"] for fault in self.faults), default=0)

    def edge_of(self, router: int) -> str:
        return f"enforcer-{router % self.run.get('edges', 3)}"

    def flood_at(self, target, at):
        """A target's latest flood to have begun, or else its first. It is empty if the target has none."""
        first, *later = self.by_target.get(target, [{}])
        return next((it for it in later[::-1] if it["spans"][0][0] <= at), first)

    def flood_between(self, target, start, end):
        """The floods that a target had in a period, taken as one. Faults can hold a rule from one to the next."""
        met = [it for it in self.by_target.get(target, ()) if any(a <= end and start <= b for a, b in it["spans"])]
        if len(met) < 2:
            return met[0] if met else self.flood_at(target, end)
        return {**met[-1], "pps": max(it["pps"] for it in met), **{key: [part for it in met for part in it[key]] for key in ("spans", "routers")}}

    def sent_pps(self, flood: dict, start: float) -> float:
        """A flood's rate over two seconds. It is the planned one, unless the routers fell behind by more than their ticks' rounding."""
        keys = [flood["target"]] if flood["kind"] == "carpet" else flood["hosts"]
        epochs = [it for it in range(int(start), int(start) + 3) if it in self.truth]
        seconds = sum(max(0, min(b, it + 1 - MARGIN) - max(a, it + MARGIN)) for it in epochs for a, b in flood["spans"]) / (1 - 2 * MARGIN)
        sent = sum(self.truth[it]["offered"].get(key, ZERO)[0] for it in epochs for key in keys)
        return flood["pps"] if sent >= 0.95 * flood["pps"] * seconds else sent / seconds

    def is_meddled_with(self, flood, target):
        """Whether a rule of the target was withdrawn between the start of this flood and that of the next."""
        return any(self.flood_at(target, at) is self.flood_at(target, a) for at, _ in self.suppressions[target] for a, _ in flood["spans"])

    @functools.cache
    def faults_around(self, first, last):
        return [fault for fault in self.faults if fault["began"] <= last + 1 and first <= fault["healthy"]]

    def faults_in(self, start, end, *prefixes, linger=0):
        return [fault for fault in self.faults_around((start - linger) // 1, end // 1) if fault["began"] <= end and start <= fault["healthy"] + linger
                and any(node.startswith(prefixes or "") for node in fault["nodes"])]

    def has_lost_majority(self, start, end, *groups, linger=3):
        nodes = {node for fault in self.faults_in(start, end, linger=linger) for node in fault["nodes"]}
        return any(sum(group_of(node) == group for node in nodes) > 1 for group in groups)

    def is_true_time_safe(self, start, end):
        return not any("skew" in fault["kind"] for fault in self.faults_in(start, end, "controller", linger=3))

    def can_commit(self, start, end):
        return not self.faults_in(start, end, "controller", linger=6) and not self.has_lost_majority(start, end, *SHARDS)

    def story(self, flood):
        return f"{flood['kind']} {flood['target']} {flood['pps']} {flood['shape']} {[(round(a - self.begin, 1), round(b - self.begin, 1)) for a, b in flood['spans']]} routers {flood['routers']} " + " ".join(
            key for key in ("hidden", "meddled", "ordered", "service") if flood[key])
