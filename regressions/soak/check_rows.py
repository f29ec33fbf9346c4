"""Checks a record that rows.py made.   usage: python3 check_rows.py DIR [TARGET]

It replays the streams through the edge's recorded filters, twice a second. With a target, it prints the story of that site instead.
"""

import bisect
import collections
import functools
import ipaddress
import json
import sys

from promises.record import group_of, is_hit, ordered_ports
from promises.tally import NEVER, load

STEP = 0.5
network = functools.cache(ipaddress.ip_network)


@functools.cache
def holds(outer, inner):
    return network(outer).version == network(inner).version and network(inner).subnet_of(network(outer))


def automatic(matches):
    return [it for it in matches if not ordered_ports([it])]


def short(matches):
    return "; ".join(" ".join(str(value) if key == "protocol" else f"{key}={value}" for key, value in it.items()) for it in matches)


class Filters:
    def __init__(self, filters):
        self.by_target, self.known = {it["target"]: it for it in sorted(filters, key=lambda it: -network(it["target"]).prefixlen)}, {}

    def dropper(self, host, shape):
        """The target of the narrowest filter that drops such a packet, if any does."""
        if (host, shape) not in self.known:
            self.known[host, shape] = next((target for target, it in self.by_target.items() if holds(target, host)
                                            and not any(holds(spared, host) for spared in it["except"]) and is_hit(it["matches"], shape)), None)
        return self.known[host, shape]


class Checker:
    def __init__(self, folder):
        with open(folder + "/run.json") as file:
            self.run = json.load(file)
        self.begin, self.ledger, self.faults, self.lags = self.run["begin"], load(folder, "ledger"), load(folder, "faults"), load(folder, "lags")
        self.edge = [(0, Filters([]))] + [(it["at"], Filters(it["filters"])) for it in load(folder, "edge")]
        self.rows = sorted((row for site in self.run["sites"] for row in site["rows"]), key=lambda row: -network(row["prefix"]).prefixlen)
        self.streams = [{**it, "shape": tuple(it["shape"])} for site in self.run["sites"] for it in site["streams"]]
        self.rules = {it["id"]: it for it in self.ledger[-1]["listed"] if it["id"][0] == "r"}
        self.covers = {it["id"] for call in self.ledger for it in call.get("listed", ()) if it["origin"] == "cover"}
        self.checked, self.breaches, self.spells = collections.Counter(), collections.defaultdict(list), {}

    def expect(self, is_right, promise, at, detail):
        self.checked[promise.split(":")[0]] += 1
        if not is_right:
            self.breaches[promise].append((at, detail))

    def lasting(self, is_wrong, seconds, promise, key, at, detail):
        """A breach once something has been wrong for so long."""
        since, last, is_told = self.spells.get((promise, key), (at, at, False))
        since, is_told = (since, is_told) if at - last < 1.5 * STEP else (at, False)
        is_due = is_wrong and at - since >= seconds
        self.expect(is_told or not is_due, promise, since, (key, detail))
        if is_wrong:
            self.spells[promise, key] = since, at, is_told or is_due

    @functools.cache
    def row_of(self, target):
        return next(row for row in self.rows if holds(row["prefix"], target))

    @functools.cache
    def limits_on(self, host, shape):
        """Each limit that such a packet counts towards, as (target, column, packets a second)."""
        row = self.row_of(host)
        subnet = str(network(host).supernet(new_prefix=max(48 if ":" in host else 24, network(row["prefix"]).prefixlen)))
        columns = ["host_pps"] + ["udp_pps"] * (shape[0] == "udp") + ["syn_pps"] * (shape[3] == 2)
        each = [(str(network(host)), it) for it in columns] + [(subnet, "subnet_pps"), (row["prefix"], "prefix_pps")]
        return [(target, column, row[column]) for target, column in each if row[column]]

    def listed(self, op, at):
        return next((call["listed"] for call in self.ledger if call["op"] == op and call["at"] > at), [])

    def has_lost_majority(self, start, end):
        nodes = {node for it in self.faults if it["began"] < end and start < it["healthy"] + 3 for node in it["nodes"]}
        return len(nodes) > len({*map(group_of, nodes)})

    def replay(self):
        self.over, self.needed, cache = collections.defaultdict(list), collections.defaultdict(list), self.run["cache"]
        for at in (self.begin + n * STEP for n in range(int((self.run["end"] - self.begin) / STEP))):
            filters = self.edge[bisect.bisect(self.edge, at, key=lambda it: it[0]) - 1][1]
            offered, passing, dropped, harmed, is_cached = *(collections.Counter() for _ in range(4)), set()
            for it in (it for it in self.streams if it["start"] <= at < it["end"]):
                for host in it["hosts"]:
                    pps, by = it["pps"] / len(it["hosts"]), filters.dropper(host, it["shape"])
                    harmed[by] += pps * (it["kind"] == "service" and bool(by) and self.row_of(by) is self.row_of(host))
                    for limit in self.limits_on(host, it["shape"]):
                        is_own = it["kind"] != "host" or limit[0] == str(network(host))
                        offered[limit] += pps * is_own
                        passing[limit] += pps * (not by)
                        dropped[by, limit] += pps * is_own
                        is_cached.update([limit] * (it["router"] == 2))
            for target, _, _ in (limit for limit, pps in offered.items() if pps >= 0.9 * limit[2]):
                self.over[target].append(at)
            for (by, limit), pps in dropped.items():
                if by and pps >= 1.2 * limit[2] and (limit[0] == by or filters.by_target[by]["rule_id"] in self.covers and holds(by, limit[0])):
                    self.needed[filters.by_target[by]["rule_id"]].append((at, limit))
            alerts, has_majority = [it["target"] for it in self.listed("alerts", at)], not self.has_lost_majority(at - 3, at)
            for limit, pps in passing.items():
                is_owed, wait = has_majority and not any(holds(it, limit[0]) or holds(limit[0], it) for it in alerts), 2 * cache * (limit in is_cached)
                self.lasting(is_owed and pps >= 2 * limit[2], 3 + wait, "B13 D1 D12 D18 D26 K8 R24: twice a limit passes, with no alert", limit, at, round(pps))
                self.lasting(is_owed and pps >= 1.25 * limit[2], 8 + wait, "D4 D29 K4: a lasting flood passes, with no alert", limit, at, round(pps))
            said = {it["id"]: it["collateral"] for it in self.listed("rules", at)}
            for target, it in filters.by_target.items():
                is_fine = it["rule_id"] not in self.covers and not self.row_of(target)["filter"]
                self.lasting(is_fine and harmed[target] > 0, 8 + cache, "B27 K4 K10: a rule drops a service that it could spare", target, at, short(it["matches"]))
                self.lasting(harmed[target] > 0 and said.get(it["rule_id"]) == 0, 4, "K5: a rule drops a service, and its collateral is 0", target, at, short(it["matches"]))

    def edges(self):
        for at, filters in self.edge:
            self.expect(len(filters.by_target) <= self.run["budget"], "R21: the edge is over the budget", at, len(filters.by_target))
            for target, it in filters.by_target.items():
                others = [row["prefix"] for row in self.rows if holds(target, row["prefix"]) and row["customer"] != self.row_of(target)["customer"]]
                self.expect(sorted(others) == sorted(it["except"]), "R19 R20: a filter spares the wrong ranges", at, it)
                self.expect(len(automatic(it["matches"])) <= 8, "K4: over eight automatic matches", at, it)
        for call in (call for call in self.ledger if call["op"] == "rules"):
            for it in (it for it in call["listed"] if it["origin"] == "cover" or self.row_of(it["target"])["filter"]):
                self.expect(not any({"length", "dst_port", "src"} & match.keys() for match in automatic(it["matches"])), "K12: fine matches where whole kinds are due", call["at"], it)

    def lives(self):
        last_fault, cache = max((it["healthy"] for it in self.faults), default=0), self.run["cache"]
        live = {it["id"]: it for call in self.ledger if call["op"] == "rules" for it in call["listed"] if it["hold_seconds"]}
        for rule_id, rule in self.rules.items():
            target, ended = rule["target"], (rule["ended_at"] or NEVER) / 1000
            began = next((at for at, it in self.edge if it.by_target.get(target, {}).get("rule_id") == rule_id and automatic(it.by_target[target]["matches"])), None)
            if not began:
                continue
            if rule_id in self.covers:
                self.expect(self.run["budget"] < 100, "R23: a cover though there is room", began, target)
            else:
                self.expect(any(began - 12 - cache < at < began + STEP for at in self.over[target]) or self.has_lost_majority(began - 30, began), "D5 D14 D16: a false or too wide rule", began, target)
            if "under the limit" in (rule["ended_because"] or ""):
                flooded = [limit for at, limit in self.needed[rule_id] if ended - (self.row_of(target)["hold"] or 60) + 2 < at < ended - 4 - cache]
                self.expect(len(flooded) < 5, "B19 R8 R27 R30 R31: a rule ended early", ended, (target, rule["origin"], flooded[-1:]))
            # The manual lets a posted counter that covers too much hold a rule for 30 minutes.
            if rule_id in live and not (self.run["hides"] and any(it["id"] == rule_id and any(word in (it["held"] or "") for word in ("lifted to look", "may be going here"))
                                                                  for call in self.ledger if call["op"] == "rules" for it in call["listed"])):
                orders = [it["at"] + it["body"]["expires_in_s"] for it in self.ledger if it["op"] == "order" and it["body"]["target"] == target]
                quiet = max([began, last_fault, *orders] + [at for inner, times in self.over.items() if holds(target, inner) for at in times if at < ended])
                took = min(ended, self.run["end"]) - quiet
                self.expect(took < live[rule_id]["hold_seconds"] + 8 + 2 * cache, "R8 R13 R30 R31: a rule ended late", quiet, (target, rule["origin"], round(took), live[rule_id]["held"]))
        for it in self.faults:
            self.expect(it["is_back"], "N1 N2: a node did not come back", it["ended"], it)

    def story(self, target):
        site = next(it for it in self.run["sites"] if holds(it["rows"][0]["prefix"], target))
        outer, before = site["rows"][0]["prefix"], {}
        lines = [(it["start"], f"until {it['end'] - self.begin:.1f}: {it['kind']} {it['hosts'][0]} x{len(it['hosts'])} {it['pps']} {it['shape']} router {it['router']}") for it in site["streams"]]
        for at, filters in self.edge:
            now = {key: short(it["matches"]) + " (cover)" * (it["rule_id"] in self.covers) for key, it in filters.by_target.items() if holds(outer, key)}
            lines += [(at, f"    {key}: {now.get(key)}") for key in {*now, *before} if now.get(key) != before.get(key)]
            before = now
        print(*site["rows"], *(f"{at - self.begin:6.1f} {text}" for at, text in sorted(lines)), sep="\n")


def main(folder):
    checker = Checker(folder)
    if sys.argv[2:]:
        return checker.story(sys.argv[2])
    for step in (checker.replay, checker.edges, checker.lives):
        step()
    print(f"{sum(it['kind'] != 'service' for it in checker.streams)} floods, {len(checker.rules)} rules, {len(checker.covers)} covers, {len(checker.faults)} faults, "
          f"{sum(checker.checked.values())} checks, routers over 80 ms late {len(checker.lags)} times, by up to {max((it['late'] for it in checker.lags), default=0):.2f} s")
    for promise, cases in sorted(checker.breaches.items()):
        print(f"{promise} ({len(cases)})")
        for at, detail in cases[:6]:
            print(f"  at {at - checker.begin:.1f}: {str(detail)[:300]}")
    print(f"{sum(map(len, checker.breaches.values()))} breaches of {len(checker.breaches)} kinds")
    if sum(it["late"] for it in checker.lags) > 5:
        print("NOT JUDGED: the routers were held up, and sent much less than was planned")
        return 2
    return int(bool(checker.breaches))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
