"""Floods are blocked in time and for as long as they last, and nothing else is."""

import bisect
import functools
from ipaddress import ip_network

from .record import (
    ALERTS,
    ROUTERS,
    SERVICE,
    SHARDS,
    Record,
    is_hit,
    ordered_ports,
    shapes_of,
)
from .tally import NEVER


class Floods(Record):
    starved = 0  # the floods that began while the routers were behind

    def is_paused(self, start, end):
        return any(a <= end and start <= b for a, b in self.pauses)

    def keeps_ended_filter(self, edge, targets, start, end):
        """Whether a fault has left an edge with the filter of a rule that is over. What that drops is really dropped."""
        return any(self.ended.get(filters[target][0], {"ended_at": NEVER})["ended_at"] / 1000 < sent and self.faults_in(sent, sent, edge, "controller", linger=3)
                   for sent, _, filters in self.looks[edge] if start <= sent <= end for target in targets if target in filters)

    def rules(self):
        ended = self.ended = {rule["id"]: rule for call in self.ok("last-history", "history") for rule in call["answer"]["rules"]}
        lives = self.lives = {}
        for call in sorted(self.ok("rules"), key=lambda call: call["got"]):
            live = [rule for rule in call["answer"]["rules"] if rule["state"] != "withdrawing"]
            self.expect(len({rule["target"] for rule in live}) == len(live), "B17 R1: two rules for a target", call["sent"], "")
            blocking = set()
            for rule in (rule for rule in live if rule["customer"] != "ops"):
                flood, own = self.flood_at(rule["target"], call["got"]), [it for it in rule["matches"] if not ordered_ports([it])]
                if not own or not self.expect(flood and flood["kind"] not in ALERTS and any(a < call["got"] for a, _ in flood["spans"]), "D5 D6 D14 D24 L3 L8 L9 R25: a false or too wide block", call["sent"], (rule["id"], rule["target"], rule["level"], own)):
                    continue
                blocking.add(rule["id"])
                life = lives.setdefault(rule["id"], {"listed": call["got"], "rule": rule, "gone": NEVER, "held": set(), "met": [(call["got"], flood)], "kept": []})
                if life["gone"] < call["sent"] and flood["ordered"]:  # the flood came back to an operator's rule
                    lives[f"{rule['id']} {life['gone']}"] = dict(life)
                    life.update(listed=call["got"], gone=NEVER, met=[(call["got"], flood)], kept=[])
                self.expect(call["sent"] < life["gone"], "R2: a rule came back", call["sent"], rule)
                # A rule that faults have held until its target's next flood may keep the very matches that it had.
                if flood is not life["met"][-1][1]:
                    life["kept"] = life["own"] if life["latest"] is not flood else life["kept"]
                    life["met"] += [(call["got"], flood)] * is_hit(own, flood["shape"])
                    sent = call["sent"]
                    if any(a + 5 < sent < b for a, b in flood["spans"]) and not self.faults_in(sent - 5, sent) and not self.is_paused(sent - 5, sent):
                        self.expect(is_hit(own, flood["shape"]), "B13 K9: a held rule does not follow its target's next flood", sent, lambda: (own, self.story(flood)))
                protocols = {shape[0] for shape in shapes_of(flood)}
                self.expect(all(it["protocol"] in protocols or it in life["kept"] for it in own), "D17: the wrong protocols", call["sent"], lambda: (own, self.story(flood)))
                if flood["service"] and not is_hit([it for it in own if it in life["kept"]], SERVICE):
                    self.expect(not is_hit(own, SERVICE), "B27 K4: a rule drops a service that it could spare", call["sent"], (own, self.story(flood)))
                    self.expect(rule.get("collateral") is None or abs(rule["collateral"] - is_hit(own, SERVICE)) < 0.3, "K5: collateral is wrong", call["sent"], (rule.get("collateral"), own, self.story(flood)))
                life.update(last=call["sent"], own=own, latest=flood, hold=max(rule["hold_seconds"] or 0, life.get("hold", 0)))
                life["held"].add(rule["held"])
                for edge, looks in self.looks.items() if rule["state"] == "installed" else ():
                    index = bisect.bisect_left(looks, call["got"], key=lambda look: look[0])
                    if index < len(looks) and looks[index][1] < ended.get(rule["id"], {"ended_at": NEVER})["ended_at"] / 1000 and not self.faults_in(call["sent"], looks[index][1], edge, linger=10):
                        self.expect(looks[index][2].get(rule["target"], [0])[0] == rule["id"], "R3: installed, and not at an edge", call["sent"], (edge, rule["target"]))
            for rule_id, life in lives.items():
                if life["listed"] < call["sent"] and rule_id not in blocking:
                    life["gone"] = min(life["gone"], call["got"])
        for life in lives.values():
            rule, gone = life["rule"], life["gone"]
            flood = self.flood_at(rule["target"], max(life["listed"], life["last"] - 1.5))
            self.expect(gone == NEVER or rule["id"] in ended, "A9 B18: a rule vanished with no history", gone, rule)
            if any(rule["id"] == withdrawn for _, withdrawn in self.suppressions[rule["target"]]):
                continue
            spans = [span for span in flood["spans"] if span[0] < min(gone, life["last"]) - 1.5]
            quiet_from = spans[-1][1] if spans else flood["spans"][0][1]
            story = (rule["id"], rule["target"], self.story(flood), f"last listed {life['last'] - quiet_from:.1f} s after it", life["held"] - {None}, ended.get(rule["id"], {}).get("ended_because"))
            self.expect(gone > quiet_from + (59 if flood["ordered"] else flood["hold"] - 1), "B19 R8 R12 R14 R27 K18 L5: a rule ended early", gone, story)
            hold = max(life["hold"], flood["hold"])
            quiet_from = max([quiet_from, life["listed"]] + [b for a, b in self.flood_at(rule["target"], life["last"])["spans"] + flood["spans"] if a < life["last"]])
            if not self.faults_in(flood["spans"][0][0] - 5, life["last"], linger=5):
                self.expect(life["last"] < quiet_from + hold + 7, "R8: a rule ended late with no fault", life["last"], story)
            self.expect(life["last"] < max(quiet_from, self.last_fault + 5) + hold + 7, "R8 B12: a rule outlasts its flood and every fault", life["last"], story)
            for edge, looks in self.looks.items():
                for sent, got, filters in (look for look in looks if life["listed"] + 3 < look[0] and look[1] < life["last"] - 0.2):
                    shapes = shapes_of([it for listed, it in life["met"] if listed + 3 < sent][-1]) + shapes_of(self.flood_at(rule["target"], got))
                    if not any(is_hit(filters.get(rule["target"], (0, []))[1], it) for it in shapes) and not self.faults_in(min(sent - 10, life["listed"]), got, edge) and not self.has_lost_majority(sent - 10, got, "controller"):
                        self.expect(False, "B12 R4 R5 K9: a listed rule does not stop its flood at an edge", sent, (edge, story, filters.get(rule["target"])))
                        break

    def floods(self):
        first_seen, all_listed = {}, {rule["id"]: call["sent"] for call in self.ok("rules") for rule in call["answer"]["rules"]}
        for edge, looks in self.looks.items():
            told = set()
            for sent, got, filters in looks:
                for target, (rule_id, matches) in filters.items():
                    flood = self.flood_at(target, got)
                    if (rule_id in told) or target.startswith("198.19.200."):
                        continue
                    if any(not ordered_ports([it]) for it in matches):
                        first_seen[target, rule_id] = min(got, first_seen.get((target, rule_id), NEVER))
                    if not self.expect(flood and flood["kind"] not in ALERTS, "D5 D6 D14 D24 L3 L8 L9 R25: a false filter", sent, (edge, target, matches)):
                        told.add(rule_id)
                    elif (rule_id in self.ended and self.ended[rule_id]["ended_at"] / 1000 < sent - 10 or rule_id not in all_listed and rule_id not in self.ended and first_seen.get((target, rule_id), NEVER) < sent - 15):
                        if not self.faults_in(sent - 10, got, edge) and not self.has_lost_majority(sent - 15, got, "controller", *SHARDS):
                            told.add(rule_id)
                            self.expect(False, "B20 R5: an orphan filter", sent, (edge, target, rule_id))
        acked = [(call["got"], min([it["sent"] for it in self.calls if it["op"] == "resume" and it["sent"] > call["sent"]], default=NEVER)) for call in self.ok("pause")]
        for (target, rule_id), at in first_seen.items():
            spans = self.flood_at(target, at).get("spans", [])
            self.expect(any(a < at < b + 11 + 1000 * self.has_lost_majority(a, b + 3, "controller", "enforcer", *SHARDS) + 160 * bool(self.faults_in(a, b, "collector")) for a, b in spans),
                        "D5 D11 G6: a filter began with no flood", at, (target, rule_id))
            began = max([a for a, _ in spans if a < at], default=0)
            self.expect(not any(a < began and at < b for a, b in acked), "R18 R34: a filter was sent in a pause", at, (target, rule_id))
        for flood in (flood for flood in self.run["floods"] if flood["kind"] not in ALERTS):
            targets, spans = flood["targets"], list(flood["spans"])
            left = lambda filters: flood["pps"] * sum(not is_hit(filters.get(it, (0, []))[1], flood["shape"]) for it in targets) / len(targets)
            if flood["kind"] == "total":
                for edge, looks in self.looks.items():
                    wide = next((look for look in looks if left(look[2]) == 0), None)
                    self.expect(not wide, "L3: a total has more rules than it needs", wide and wide[0], (edge, self.story(flood)))
            for at, withdrawn in self.suppressions[flood["target"]]:
                spans = [part for a, b in spans for part in ((a, min(b, at)), (max(a, at + 12), b)) if part[0] < part[1]]
                self.expect(not any(at + 0.3 < seen < at + 11.7 for (target, rule_id), seen in first_seen.items() if target == flood["target"] and rule_id != withdrawn),
                            "R15 R34: a suppressed target got a new filter", at, self.story(flood))
            for start, end in spans:
                for a, b in self.pauses:
                    start = b if a - 3 < start < b else start
                heard = [n for n in flood["routers"] if not self.faults_in(start - 1, start + 3, f"router-{n}", linger=6)
                         and any(not self.faults_in(start - 1, start + 3, f"collector-{it}", linger=3) for it in ROUTERS[n][1])
                         and not (flood["hidden"] and self.keeps_ended_filter(self.edge_of(n), targets, start, start + 3))]
                is_owed = (end - start >= 2 + self.is_meddled_with(flood, flood["target"]) and self.sent_pps(flood, start) * len(heard) / len(flood["routers"]) >= 2 * flood["limit"]
                           and (flood["kind"] != "total" or len(heard) == len(flood["routers"])) and not self.has_lost_majority(start - 1, start + 3, "controller", *SHARDS))
                self.starved += self.sent_pps(flood, start) < flood["pps"]
                for edge, looks in self.looks.items():
                    later = [look for look in looks if look[0] > start]
                    index = next((n for n, look in enumerate(later) if left(look[2]) < flood["limit"]), len(later))
                    took = later[index - 1][0] - start if index else 0
                    if is_owed and not self.faults_in(start - 1, start + 3, edge, linger=3):
                        self.times.append(took)
                        self.expect(took < 3, "B4 B13 D1 D15 L2 R6 X8: a flood is blocked late", start, (edge, f"{took:.1f} s", self.story(flood)))
                    for sent, got, filters in later[index:]:  # a rule may still end in its flood's first second back
                        if start + 1.5 < sent and got < end - 0.3 and not any(fault["kind"] in ("old", "empty") for fault in self.faults_in(start, sent, edge, linger=10)):
                            if not self.expect(left(filters) < flood["limit"], "B12 R4 R12 K9 K19: a filter lapsed in mid-flood", sent, (edge, self.story(flood))):
                                break

    def routes(self) -> None:
        """A BGP edge lists what its router holds. A change may take 3 s to reach either."""
        within = functools.cache(lambda part, whole: part == whole or (":" in part) == (":" in whole) and ip_network(part).subnet_of(ip_network(whole)))
        for it in self.routes_held:
            edge, at, held = it["edge"], it["at"], it["destinations"]
            first, end = (bisect.bisect_left(self.looks[edge], at + off, key=lambda look: look[0]) for off in (-3, 3))
            listed = [filters.keys() for _, _, filters in self.looks[edge][first - 1:end + 1]]
            if first == 0 or end == len(self.looks[edge]) or self.faults_in(at - 3, at + 3, edge, linger=3):
                continue
            lacking = [target for target in set(listed[0]).intersection(*listed) if not any(within(part, target) for part in held)]
            self.expect(not lacking, "B12 R3: a listed filter is not at its router", at, (edge, lacking))
            unlisted = [part for part in held if not any(within(part, target) for target in set().union(*listed))]
            self.expect(not unlisted, "B20 R5: a router drops what its edge does not list", at, (edge, unlisted))

    def alerts(self):
        listings = self.ok("alerts")
        for call in listings:
            for alert in call["answer"]["alerts"]:
                flood = self.flood_at(alert["target"], call["got"])
                if self.expect(flood, "D26 L8 L9: an alert with no flood", call["sent"], (alert["target"], alert["level"], alert["reason"], alert["direction"])):
                    quiet = max([b for a, b in flood["spans"] if a < call["got"]], default=0)
                    self.expect(call["sent"] < max(quiet, self.last_fault + 5) + 68, "R8 R28 L10: an alert outlasts its flood and every fault", call["sent"], (self.story(flood), alert["held"]))
        for flood in (flood for flood in self.run["floods"] if flood["kind"] in ALERTS):
            shown = [(call, any(it["target"] == flood["target"] for it in call["answer"]["alerts"])) for call in listings]
            for start, end in flood["spans"]:
                since = next((call["got"] for call, is_there in shown if is_there and start + 1.5 < call["sent"] < end + 10), NEVER)
                if end - start > 2 and not self.faults_in(start - 1, start + 4, linger=4):
                    since = min(since, start + 4)
                for call, is_there in shown:
                    if since < call["sent"] and call["got"] < end + 59 and not self.expect(is_there, "D26 R8 R25 L8 L9 L10: an alert is missing or ended early", call["sent"], self.story(flood)):
                        break
