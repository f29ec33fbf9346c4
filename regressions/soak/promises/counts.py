"""Windows and minutes equal the traffic that was sent, under the plan of their time."""

import bisect
import collections
import functools
import ipaddress
import re

from .record import (
    LOW_LIMIT,
    RESTARTS,
    SHARDS,
    Record,
    group_of,
    subnet_of,
)
from .tally import NEVER, ZERO, add, vector


class Counts(Record):
    def plans(self):
        self.starts = []
        for plan in self.ok("plans")[-1]["answer"]["plans"][::-1]:
            start = self.start_of(plan["version"])
            self.starts.append((start, plan["version"], sorted(((ipaddress.ip_network(prefix), name) for name, prefix in self.rows_of(plan["version"])), key=lambda row: -row[0].prefixlen)))

        limits = {call["tag"]: call["limit"] for call in self.calls if call["op"] == "set-plan" and "limit" in call}
        for flood in (it for it in self.run["floods"] if it["kind"] == "limit"):  # such traffic is a flood while its limit is low
            for (start, version, _), (end, *_) in zip(self.starts, self.starts[1:] + [(self.run["end"] + 3,)]):
                asked = next((limits[prefix] for name, prefix in self.rows_of(version) if name == flood["name"] and prefix in limits), None)
                cell = re.search(rf"(?m)^{flood['name']},\*,(\d+)(k?)", self.plan_texts.get(version, ""))
                self.expect(not asked or int(cell[1]) * (1000 if cell[2] else 1) == asked, "A12 G6: a plan has another limit than was set", start, (version, flood["name"], asked))
                if asked == LOW_LIMIT and start < end:
                    flood["spans"].append((flood["spans"].pop()[0] if flood["spans"] and flood["spans"][-1][1] == start else start, end))

    @functools.cache
    def owner_under(self, index, subnet):
        address = ipaddress.ip_network(subnet).network_address
        return next(((str(prefix), name) for prefix, name in self.starts[index][2] if address in prefix), (None, None))

    def owner(self, epoch, host):
        return self.owner_under(bisect.bisect([start for start, _, _ in self.starts], epoch) - 1, subnet_of(host))

    @functools.cache
    def true_rows(self, epoch, seconds, by, customer=None):
        rows = collections.defaultdict(lambda: ZERO)
        for second in range(epoch, epoch + seconds) if seconds > 1 else ():
            for key, count in self.true_rows(second, 1, by, customer).items():
                rows[key] = add(rows[key], count)
        index = bisect.bisect([start for start, _, _ in self.starts], epoch) - 1
        for host, protocol, *count in self.truth.get(epoch, {"counts": []})["counts"] if seconds == 1 else ():
            prefix, name = self.owner_under(index, subnet_of(host))
            if name and customer in (None, name):
                key = {"customer": name, "prefix": prefix, "subnet": subnet_of(host), "protocol": protocol, "host": host, "total": ""}[by]
                rows[key] = add(rows[key], count)
        return dict(rows)

    def is_in_doubt(self, epoch, seconds=1):
        return any(self.truth.get(second, {"late": 0})["late"] > 5 for second in range(epoch - 1, epoch + seconds + 1))

    def is_prompt(self, epoch):
        return all(self.truth.get(it, {"late": 0})["late"] < 0.01 for it in range(epoch - 12, epoch + 2))

    def counts(self, call, answer, by, seconds, promise):
        at, customer, epoch = call["sent"], call.get("customer"), answer["epoch"]
        if self.is_in_doubt(epoch, seconds) or not answer.get("total"):
            return
        total, true_total = vector(answer["total"]), self.true_rows(epoch, seconds, "total", customer).get("", ZERO)
        where = (call["at"], call["path"], customer, answer["status"], f"epoch {epoch - self.begin:+.0f}")
        if answer["status"] != "complete":
            self.expect(answer["status"] == "open" or answer["missing"] or customer, "C10: partial, and nothing is named", at, where)
            around = [self.true_rows(second, 1, "total", customer).get("", ZERO) for second in (epoch - 1, epoch + seconds)]
            return self.expect(all(a <= b for a, b in zip(total, functools.reduce(add, around, true_total))), "C13 B11: a partial count is too high", at, (where, total, true_total))
        if not self.expect(total == true_total, f"{promise}: a complete total is not the truth", at, (where, total, true_total)):
            return
        truth, whole = self.true_rows(epoch, seconds, "host" if by == "counts" else by, customer), self.true_rows(epoch, seconds, "total").get("", ZERO)
        for row in answer["rows"]:
            true = truth.get(row["key"], ZERO)
            if by == "counts" and "/" in row["key"]:
                network = ipaddress.ip_network(row["key"])
                true = functools.reduce(add, (count for subnet, count in self.true_rows(epoch, seconds, "subnet").items() if ":" not in subnet and ipaddress.ip_network(subnet).subnet_of(network)), ZERO)
            slack = ZERO if row["exact"] else [unit / 1000 for unit in whole]
            self.expect(all(t <= got <= t + s for t, got, s in zip(true, vector(row), slack)), f"{promise} C3 G6: a row is out of bound", at, (where, row, true))
        listed = {row["key"] for row in answer["rows"]}
        if by != "counts":
            least = max(whole[1] / 1000, min((row["packets"] for row in answer["rows"]), default=0) * (len(listed) == 25)) if by == "host" else 0
            self.expect(all(key in listed for key, count in truth.items() if count[1] > least), "C4 A5: a row is left out", at, where)

    def windows(self):
        complete_at = {}
        for call in sorted(self.ok("window", "latest", "own-window", "seconds"), key=lambda call: call["got"]):
            for answer in [{**it, "total": it["count"]} for it in call["answer"]["points"]] if call["op"] == "seconds" else [call["answer"]]:
                self.counts(call, answer, call.get("by", "protocol"), 1, "T2 T3" if call["op"] == "own-window" else "B15 C2 X8")
                if answer["status"] == "complete" and call["op"] != "own-window":
                    complete_at.setdefault(answer["epoch"], call["got"])
        for call in (call for call in self.calls if call["op"] in ("window", "latest")):
            answer, at, code = call["answer"], call["sent"], call["code"]
            epoch = call.get("epoch") or code == 200 and answer["epoch"]
            where = (call["at"], call["path"], f"epoch {epoch - self.begin:+.0f}", code, answer if code != 200 else (answer["status"], answer["missing"][:3]))
            if call["op"] == "latest" and code == 200:
                self.expect(answer["stale"] or at - epoch - 1 < 5.2, "B22 C16: old data has no flag", at, where)
                self.expect(epoch + 1 < call["got"] + 0.2, "C16 N10: latest has not ended", at, where)
            if not self.faults_in((epoch or at) - 8, call["got"], linger=4) and (epoch or at) > self.begin + 8:
                self.expect(code == 200, "A1 C18: no answer with no fault", at, where)
            if code == 200 and call["op"] == "window" and at > epoch + 5.1 and epoch > self.begin + 8 and all(self.truth.get(it, {"late": 9})["late"] < 0.03 for it in range(epoch - 6, epoch + 3)):
                if not self.faults_in(epoch - 8, epoch + 6, linger=4) and not self.faults_in(epoch, call["got"], "aggregator"):
                    self.expect(answer["status"] == "complete", "C7: an undisturbed window is not complete", at, where)
            if call["op"] == "window" and epoch > self.begin + 8 and epoch + 6 < at and call["got"] < epoch + 119 and not self.faults_in(at, call["got"], "controller", "aggregator", linger=10):
                restarted = {node for it in self.faults_in(epoch, at, "aggregator") if it["kind"] in RESTARTS for node in it["nodes"]}
                most = max(sum(group_of(it) == shard for it in restarted) for shard in SHARDS)
                if most < 3:
                    promise = "C18: a window is refused after two replicas restart" if most == 2 and code == 503 else "C7 C18 N8: a window is refused or open after the faults"
                    self.expect(code == 200 and answer["status"] != "open", promise, at, where)
            if complete_at.get(epoch, NEVER) < at and code in (200, 404) and call["got"] < epoch + 120:
                is_lost = self.has_lost_majority(epoch, call["got"], *SHARDS)
                self.expect(code == 200 and answer["status"] == "complete" or code == 404 and is_lost, "C8 C18: complete was taken back", at, where)

    def minutes(self):
        saved_at, superseded_at, first = {}, {}, {}
        for call in self.ok("own-minute"):
            self.counts(call, call["answer"], call["by"], 60, "T2 T3")
        for call in sorted(self.ok("minute"), key=lambda call: call["got"]):
            answer = call["answer"]
            self.counts(call, answer, call["by"], 60, "M4")
            if answer["superseded"]:
                superseded_at.setdefault(call["epoch"], call["got"])
            self.expect(answer["superseded"] or call["sent"] < superseded_at.get(call["epoch"], NEVER) + 3, "M3: superseded was taken back", call["sent"], (call["at"], call["path"]))
            if answer["saved"]:
                saved_at.setdefault(call["epoch"], call["got"])
                for key, parts in (("", ("status", "total", "missing")), (call["by"], ("rows",))):
                    shown = [answer[part] for part in parts]
                    was = first.setdefault((call["epoch"], key), shown)
                    self.expect(was == shown, "M3: a saved minute changed", call["sent"], lambda: (call["at"], call["path"], was, shown))
        for call in (call for call in self.calls if call["op"] == "minute"):
            answer, at, code, epoch = call["answer"], call["sent"], call["code"], call["epoch"]
            where = (call["at"], call["path"], f"minute {epoch - self.begin:+.0f}", code, answer if code != 200 else answer["status"])
            if saved_at.get(epoch, NEVER) < at:
                if code in (200, 404):
                    self.expect(code == 200 and answer["saved"], "B21 M1 M6: a saved minute is unsaved or gone", at, where)
                if code == 503 and not self.faults_in(at, call["got"], call["at"], linger=5):
                    is_cut = any(fault["kind"] == "cut-some" for fault in self.faults_in(at, call["got"], linger=5))
                    self.expect(is_cut or self.has_lost_majority(at, call["got"], *SHARDS), "M5: a saved minute is not served", at, where)
            elif code == 200 and not answer["saved"] and at > epoch + 60 + 4 + 15:
                self.expect(self.has_lost_majority(epoch + 55, at, *SHARDS, linger=15) or not self.is_true_time_safe(epoch, at) or self.faults_in(at, at, call["at"], linger=3), "M2: a minute is saved late", at, where)
            if at > max(self.last_fault + 20, epoch + 85) and epoch >= self.begin:
                self.expect(code == 200 and answer["saved"], "M2 M9: a minute is never saved", at, where)
        for call in self.ok("series"):
            points = {point["epoch"]: point for point in call["answer"]["points"]}
            for epoch in (epoch for epoch, at in saved_at.items() if at < call["sent"] and epoch < int(call["path"].split("to=")[1].split("&")[0])):
                point, (status, total, _) = points.get(epoch, {}), first[epoch, ""]
                self.expect(point.get("count") == total and (point["status"] == status or point["status"] == "partial" and epoch in superseded_at), "M3 M5 M12: a series differs from the saved minute",
                            call["sent"], (call["at"], f"minute {epoch - self.begin:+.0f}", point, status, total))
        for call in (call for call in self.ok("peaks") if saved_at.get(call["epoch"], NEVER) < call["sent"]):
            self.expect(call["answer"]["peaks"], "M12: the peaks lack a saved minute", call["sent"], (call["at"], call["path"]))
