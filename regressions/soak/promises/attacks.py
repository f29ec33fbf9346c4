"""Attack records, incidents, what customers see, and hooks tell what happened."""

import collections
import functools
import json
import re

from .record import LIMIT, Record, packets
from .tally import NEVER, ZERO


def seconds_of(record):
    """The first and last second of a record's curve. A long one has several seconds to a point."""
    return record["curve"][0]["epoch"], record["curve"][-1]["epoch"] + record["step"] - 1


def gave_way(record):
    """An alert for a built-in limit is one attack with the rule that replaces it within a second."""
    return (record["origin"] == "alert" and "nobody chose the limit" in record["reason"] and (record["ended_because"] or "").startswith("replaced by rule")
            and record["ended_at"] - record["acknowledged_at"] < 1000)


def blocked_by_hand(records: list[dict]) -> list[tuple[dict, dict]]:
    """Each alert that an operator's rule replaced, with that rule. The two are one attack if the flood went on."""
    return [(alert, rule) for alert in records if alert["origin"] == "alert" and not gave_way(alert) for rule in records
            if rule["origin"] == "operator" and rule["target"] == alert["target"] and alert["ended_because"] == f"replaced by rule {rule['id']}"]


class Attacks(Record):
    def attacks(self):
        first_seen, incident_of = {}, {}
        for call in sorted(self.ok("attacks", "last-attacks"), key=lambda call: call["got"]):
            shown, scope = {it["id"]: it for it in call["answer"]["attacks"]}, call["path"]
            self.expect(len(shown) == len(call["answer"]["attacks"]), "U4 R1: an attack is listed twice", call["sent"], call["at"])
            if not call["answer"]["unheard"]:
                for (where, rule_id), at in first_seen.items():
                    if where == scope or call["op"] == "last-attacks":
                        self.expect(at > call["sent"] - 10 or rule_id in shown, "U4 N8: an attack's record is gone", call["sent"], (call["at"], rule_id))
                for rule_id, rule in self.ended.items() if self.can_commit(call["sent"] - 15, call["got"]) else ():
                    if rule["ended_at"] / 1000 < call["sent"] - 15 and rule_id in shown:
                        self.expect(shown[rule_id]["ended_at"], "U4: an ended rule's record goes on", call["sent"], (call["at"], shown[rule_id]))
            for rule_id, it in shown.items():
                first_seen.setdefault((scope, rule_id), call["got"])
                if it["incident"]:
                    self.expect(incident_of.setdefault(rule_id, it["incident"]) == it["incident"], "I1: an attack changed its incident", call["sent"], (call["at"], it["id"], it["target"], incident_of[rule_id], it["incident"]))
        for call in (call for call in self.calls if call["op"] in ("attack", "last-attack")):
            self.expect(call["code"] != 404, "A3 U4: an attack that was listed is a 404", call["sent"], (call["at"], call["path"]))
        records = {}
        for call in self.ok("last-attack"):
            it = call["answer"]
            was = records.setdefault(it["id"], it)
            if was["ended_at"] and was["ended_at"] / 1000 < self.run["end"] - 10:
                self.expect(was == it, "U4 N8: controllers differ on an ended record", call["sent"], lambda: (call["at"], it["id"], it["target"], [(key, was[key], it[key]) for key in it if was[key] != it[key]]))
        for rule_id, life in self.lives.items():
            if " " not in rule_id and self.expect(rule_id in records, "U4: a rule has no record", life["listed"], life["rule"]):
                last = records[max(key for key in records if key.split(".")[0] == rule_id)]
                if rule_id in self.ended and last["ended_at"]:
                    self.expect(last["ended_at"] == self.ended[rule_id]["ended_at"], "U4: a record and the history differ on the end", life["listed"], (rule_id, last["target"]))
        for call in self.ok("attack", "own-attack"):
            self.record(call["answer"], call["sent"], call["at"], False, records)
        for it in records.values():
            self.record(it, it["detected_at"] / 1000, "last", True, records)
        self.incidents(records)

    @functools.cache
    def is_of_ended_filter(self, edge, target, epoch):
        return self.keeps_ended_filter(edge, [target], epoch - 1, epoch + 1)

    def record(self, record, at, where, is_last, records):
        if record["target"] not in self.by_target or not record["curve"]:
            return
        totals, is_alert, (first, last) = record["totals"], record["id"][0] != "r", seconds_of(record)
        flood = self.flood_between(record["target"], first - 1, last + 1 if record["ended_at"] else max(last + 1, at))
        key = record["target"] if flood["kind"] in ("carpet", "unlisted", "outbound") else record["target"].split("/")[0]
        tally = lambda epoch: self.truth.get(epoch, {"offered": {}})["offered"].get(key, ZERO)
        story = lambda *more: (where, record["id"], record["target"], self.story(flood), *more)
        siblings = [it for it in records.values() if it["target"] == record["target"] and it["id"] != record["id"]]
        spans = [seconds_of(it) for it in siblings if it["curve"]]
        is_shared = lambda epoch: any(a - 1 <= epoch <= b + 1 for a, b in spans)
        if flood["kind"] not in ("unlisted", "outbound") and record["step"] == 1:
            host = flood["hosts"][0] if flood["kind"] != "total" else key
            for point in (it for it in record["curve"] if self.is_prompt(it["epoch"]) and it["epoch"] in self.truth):
                true = self.true_rows(point["epoch"], 1, "subnet" if flood["kind"] == "carpet" else "host").get(key, ZERO)[1]
                shown = lambda: story(f"epoch {point['epoch'] - self.begin:+.0f}", point, true)
                self.expect(packets(point["seen"]) <= true + (flood["pps"] * 0.01 if point["complete"] else flood["pps"] * 0.1), "U4 U6 I11: a curve's point is above the export", at, shown)
                if point["complete"] and not is_shared(point["epoch"]):
                    self.expect(packets(point["seen"]) >= true - flood["pps"] * 0.01, "U4 U6: a curve's point is low and says it is complete", at, shown)
                if true and packets(point["seen"]):
                    self.expect(self.owner(point["epoch"], host)[1] == record["customer"], "I13 T3: a record has another owner's second", at, shown)
        epochs, usual = range(first - 1, (last if record["ended_at"] else max(last, int(at))) + 3), 0.2 * LIMIT
        if any(self.truth.get(it, {"late": 0})["late"] > 0.05 and tally(it)[0] > usual for it in epochs):
            return
        peak, limit = max(tally(it)[0] for it in epochs), flood["limit"] * (flood["kind"] != "total")
        volume, slack = sum(tally(it)[0] for it in epochs if tally(it)[0] + usual > limit), 0.3 * flood["pps"] * len(flood["spans"])
        self.expect(packets(totals["peak"]) <= 1.25 * peak + usual, "U6: a peak's lower end is above the truth", at, lambda: story(totals, peak))
        self.expect(packets(totals["volume"]) <= 1.03 * volume + slack, "U6 I12: a volume's lower end is above the truth", at, lambda: story(totals, volume))
        posts = [post for post in self.drops if record["target"] in post["drops"] and min(first, record["detected_at"] / 1000 - 2) < post["got"]
                 and (post["sent"] < (record["ended_at"] or NEVER) / 1000 + 1 or self.is_of_ended_filter(post["edge"], record["target"], int(post["sent"])))]
        most = sum(post["drops"][record["target"]][0] for post in posts if post["code"] != -1)
        self.expect(packets(totals["dropped"]) <= most * 1.02, "U6: a record has more drops than the edges reported", at, lambda: story(totals, most))
        if not record["ended_at"] or self.is_meddled_with(flood, record["target"]) or any(it["id"].split(".")[0] == record["id"].split(".")[0] for it in siblings):
            return
        sure = sum(post["drops"][record["target"]][0] for post in posts if post["code"] in (200, 204) and record["detected_at"] / 1000 < post["sent"] < record["ended_at"] / 1000 - 2)
        self.expect(is_alert or packets(totals["dropped"]) >= 0.95 * sure or not totals["dropped_complete"], "U6 I15: drops are low and say they are complete", at, lambda: story(totals, sure))
        # The flood from its onset, or from the record's start if that is earlier, without the seconds of other records.
        onset = int(min([a for a, b in flood["spans"] if a < record["detected_at"] / 1000 < b + 12] + [first]))
        own = [it for it in range(onset, int(record["ended_at"] / 1000) - 3) if not is_shared(it) and self.owner(it, flood["hosts"][0])[1] == record["customer"] and tally(it)[0] > 1.3 * max(limit, LIMIT)
               and (flood["kind"] != "limit" or any(a <= it < b for a, b in flood["spans"]))]
        is_left_open = flood["kind"] == "total" and record["id"].split(".")[0] not in self.lives  # only an operator's rule, on a host under its own limit
        if own and not is_left_open and flood["kind"] not in ("unlisted", "outbound") and (totals["complete"] or totals["volume_at_most"] or totals["peak_at_most"]):
            peak, volume = max(tally(it)[0] for it in own), sum(tally(it)[0] for it in own)
            if totals["complete"] or totals["peak_at_most"]:
                self.expect(packets(totals["peak_at_most"] or totals["peak"]) >= 0.9 * peak, "U6: a peak's upper end is below the truth", at, lambda: story(totals, peak))
            if totals["complete"] or totals["volume_at_most"]:
                self.expect(packets(totals["volume_at_most"] or totals["volume"]) >= 0.97 * volume - slack, "U6 I12 I16: a volume's upper end is below the truth", at, lambda: story(totals, volume))
            if totals["complete"] or totals["flood_seconds_at_most"]:
                self.expect((totals["flood_seconds_at_most"] or totals["flood_seconds"] or 0) >= own[-1] - own[0] - 1, "U6 I12: a duration's upper end is below the truth", at, lambda: story(totals, own[-1] - own[0] + 1))
        if is_last and record["described"] and record["described"]["complete"] and flood["kind"] != "total":
            named = {int(it["key"].split(".")[3]) - 1 for it in record["exporters"] if it["share"] > 0.3}
            self.expect(named <= set(flood["routers"]), "Q2 Q3: a description names the wrong routers", at, lambda: story(record["exporters"]))

    def is_in_mid_flood(self, target: str, at: float) -> bool:
        return any(a + 2 < at < b - 2 for a, b in self.flood_at(target, at).get("spans", ())) and not self.faults_in(at - 5, at + 5)

    def incidents(self, records):
        attacks, end = self.ok("last-attacks")[0]["answer"]["attacks"], self.run["end"]
        by_customer = collections.defaultdict(list)
        for it in sorted((it for it in attacks if it["id"] in records and it["origin"] != "operator"), key=lambda it: it["detected_at"]):
            if self.expect(it["incident"] or self.flood_at(it["target"], it["detected_at"] / 1000).get("ordered"), "I5: an attack has no incident", it["detected_at"] / 1000, it) and it["incident"]:
                by_customer[it["customer"]].append(it)
        for own in by_customer.values():
            for n, it in enumerate(own[1:], 1):
                if it["detected_at"] < max(earlier["ended_at"] or NEVER for earlier in own[:n]) + 240_000 and it["detected_at"] < own[0]["detected_at"] + 290_000:
                    self.expect(it["incident"] == own[n - 1]["incident"], "I1 I4: a customer's attacks are in two incidents", it["detected_at"] / 1000, (it, own[n - 1]))
        for call in self.ok("last-incidents"):
            for incident in call["answer"]["incidents"]:
                own = [it for it in attacks if it["incident"] == incident["id"]]
                self.expect({it["customer"] for it in own} == {incident["customer"]}, "I1 I13: an incident has another customer's attacks", end, (incident, own))
                # A rule that came from another owner, or from an operator, counts only if it met a flood.
                summary = incident["summary"]
                sure = [it for it in own if "." not in it["id"] and it["origin"] != "operator" or packets(it["totals"]["peak"]) > 2 * self.flood_at(it["target"], it["detected_at"] / 1000).get("limit", NEVER)]
                sure = [it for it in sure if not (it["id"] in records and gave_way(records[it["id"]]))]
                pairs, ids = blocked_by_hand([records[it["id"]] for it in own if it["id"] in records]), {it["id"] for it in sure}
                least = len(sure) - sum({alert["id"], rule["id"]} <= ids for alert, rule in pairs)
                most = len(own) - sum(self.is_in_mid_flood(rule["target"], rule["detected_at"] / 1000) for _, rule in pairs)
                self.expect(least <= summary["attacks"] + summary["outbound"] <= most, "I1 I5: an incident does not count its attacks", end, (call["at"], incident, [it["id"] for it in own]))
                if incident["ended_at"] and incident["ended_at"] / 1000 < end - 10 and not summary["outbound"]:
                    volume = [sum(packets(it["totals"]["volume"]) for it in some) for some in (sure, own)]
                    self.expect(volume[0] <= packets(summary["volume"]["at_least"]) <= volume[1], "I9: an incident's volume is not the sum", end, (call["at"], incident, volume))
                    is_whole = all(it["totals"]["complete"] or it["totals"]["volume_at_most"] or it["totals"]["peak_at_most"] or it["totals"]["flood_seconds_at_most"] for it in sure)
                    self.expect(is_whole or not summary["volume"]["at_most"], "I9: a sum has an upper end that a part lacks", end, (call["at"], incident))
        seen = {}
        for call in self.ok("incidents"):
            shown = {it["id"] for it in call["answer"]["incidents"]}
            self.expect(call["answer"]["unheard"] or all(it in shown for it, at in seen.items() if at < call["sent"] - 10), "I1: an incident is gone", call["sent"], (call["at"], seen.keys() - shown))
            seen = {it["id"]: call["got"] for it in call["answer"]["incidents"] if packets(it["summary"]["peak"]["at_least"]) > LIMIT} | seen
        sums = [call["answer"]["summary"]["attacks"] for call in self.ok("last-summary")]
        self.expect(len(sums) == 9 and sums[0] + sums[1] == sums[2] and sums[:3] * 3 == sums, "I6: periods do not add up, or controllers differ", end, sums)

    def portals(self):
        for call in (call for call in self.calls if call["op"].startswith("own-") and call["code"] not in (0, -1)):
            text = json.dumps(call["answer"])
            others = set(re.findall(r"\b(?:cust\d|move\d|tot\d|lim\d|ops)\b", text)) - {call["customer"]}
            leaks = others | set(re.findall(r"127\.1\.0\.\d|(?:controller|collector|aggregator|enforcer)-\d|\bw\d+\b|\"by\": \"\w+", text))
            self.expect(not leaks, "T3 T4: a customer's token shows what it must withhold", call["sent"], lambda: (call["path"], call["customer"], call["code"], leaks, re.findall(".{0,90}" + re.escape(min(leaks)) + ".{0,40}", text)[:1]))

    def hooks(self):
        seen, highest, started, ended = {}, 0, set(), set()
        for event in self.events:
            if event["id"] in seen:
                self.expect((seen[event["id"]]["event"], seen[event["id"]]["rule"]["id"]) == (event["event"], event["rule"]["id"]), "H1: one id for two events", event["got"], (event, seen[event["id"]]))
                continue
            seen[event["id"]], rule_id = event, event["rule"]["id"]
            self.expect(event["sequence"] == highest + 1, "H1 H10: events are out of order or missing", event["got"], (highest, event))
            highest = max(highest, event["sequence"])
            self.expect((rule_id in started) != event["event"].endswith(".start") and rule_id not in ended, "H1: an event does not fit its rule's life", event["got"], event)
            started.add(rule_id)
            ended.update([rule_id] * event["event"].endswith(".end"))
        for rule_id, rule in self.ended.items():
            self.expect(rule_id in ended or rule["ended_at"] / 1000 > self.run["end"] - 10, "H1: a rule's end was never told", rule["ended_at"] / 1000, rule)
