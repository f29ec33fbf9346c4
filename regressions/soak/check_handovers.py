"""Checks a record that handovers.py made.   usage: python3 check_handovers.py DIR [-v] [WORD]

Prints what was checked for each promise, then each kind of breach with its first examples and the faults around them.
Wrong answers count under any fault, and late ones only where no recorded fault excuses them. It exits 1 on any breach.
"""

import bisect
import collections
import functools
import ipaddress
import itertools
import sys

from promises.tally import NEVER, ZERO, Tally, add, load, vector

ALL = ["tcp", "udp", "icmp", "gre", "esp", "other"]


class Checker(Tally):
    def __init__(self, folder):
        super().__init__(folder)
        traffic = load(folder, "traffic")
        self.truth = {it["epoch"]: it for it in traffic if it["kind"] == "truth"}
        self.looks, last = collections.defaultdict(list), {}
        for look in (it for it in traffic if it["kind"] == "filters"):
            if look["filters"] != "same":
                last[look["edge"]] = look["filters"]
            if last[look["edge"]] is not None:
                self.looks[look["edge"]].append((look["sent"], look["got"], last[look["edge"]]))
        self.drops = [it for it in traffic if it["kind"] == "drops"]

    def faults_in(self, start, end, role=None, group=None, node=None, linger=0):
        """A cut of one node touches those on its other side too, so callers ask for roles widely."""
        return [fault for fault in self.faults if fault["began"] <= end and start <= fault["healthy"] + linger
                and (role is None or fault["role"] in role) and group in (None, fault["group"]) and (node is None or node in fault["nodes"])]

    def has_lost_majority(self, start, end, group, linger=3):
        return len({node for fault in self.faults_in(start, end, group=group, linger=linger) for node in fault["nodes"]}) > 1

    def is_true_time_safe(self, start, end):
        return not any("skew" in fault["kind"] for fault in self.faults_in(start, end, ["controller"], linger=3))

    # The audit log gives the order of all writes. Everything else is checked against the states that it passes through.

    def ledger(self):
        finals = [call["answer"]["entries"][::-1] for call in self.ok("last-audit")]
        if not self.expect(len(finals) == 3, "A1: a controller does not answer at the end", self.run["end"], len(finals)) and not finals:
            return
        log = finals[0]
        self.expect(all(other == log for other in finals), "S7: the controllers' audit logs differ", self.run["end"], "")
        self.expect([entry["number"] for entry in log] == list(range(1, len(log) + 1)), "S7: the audit log has holes", self.run["end"], "")
        self.plan_texts = {call["answer"]["version"]: call["answer"]["customers"] for call in self.ok("old-plan")}
        places = collections.defaultdict(list)
        for entry in log:
            if entry["action"] in ("block", "withdraw"):
                places[entry["action"], entry["comment"]].append(entry["number"])
            elif entry["action"].endswith("-token"):
                places[entry["action"], entry["subject"].split()[0]].append(entry["number"])
            elif entry["action"] in ("reload", "set-customer"):
                version = int(entry["subject"].split(":")[0].split()[1])
                values = lambda v: {line.split(",")[4] for line in self.plan_texts.get(v, "").splitlines() if line.startswith("move")}
                for value in values(version) - values(version - 1):
                    places["set-plan", int(value)].append(entry["number"])
        writes = [call for call in self.calls if call["op"] in ("block", "withdraw", "add-token", "revoke-token", "set-plan")]
        is_open = lambda call: call["code"] == 0 or call["code"] == 503 and "may or may not" in call["answer"]["error"]
        by_key, self.acks, invoked, authors = collections.defaultdict(list), [], {}, {}
        for call in writes:
            by_key[call["op"], call.get("tag") or call["value"]].append(call)
        for key, calls in by_key.items():
            numbers, acked, at = places.pop(key, []), [call for call in calls if call["code"] == 200], calls[0]["sent"]
            self.expect(len(numbers) <= 1 and len(acked) <= 1, "S7: a write took effect twice", at, (key, numbers))
            if acked and self.expect(numbers, "B18 R2 S7: an acknowledged write is lost", at, acked[0]):
                self.acks.append((acked[0]["got"], numbers[0]))
                self.expect(log[numbers[0] - 1]["by"] == (acked[0]["token"] or "operator"), "S7: the wrong token is named", at, key)
            if not acked and not any(map(is_open, calls)):
                self.expect(not numbers, "A3 S5: a refused write took effect", at, calls)
            for number in numbers:
                author = (acked or calls)[0]
                invoked[number], authors[number] = author["sent"], author
                self.expect(log[number - 1]["at"] / 1000 < author["got"] + 3 or len(calls) > 1 or not self.is_true_time_safe(at, at + 30), "B25: a write was made after its answer or its client's timeout", at, author)
        self.expect(not places, "S7: an audit line that no client asked for", self.run["end"], dict(places))
        # The states, and real-time order.
        states, rules, tokens, version, used = [({}, frozenset(), 0)], {}, set(), 0, set()
        changed_in = collections.Counter()
        for entry in log:
            number, action, at = entry["number"], entry["action"], entry["at"] / 1000
            self.expect(entry["by"] in tokens or not entry["by"].startswith("t"), "S5: a revoked token changed something", at, entry)
            if action == "withdraw" and entry["subject"].startswith("198.18."):
                self.suppressions[entry["subject"].split()[0]].append((at, entry["subject"].split(":")[0].split()[1]))
            elif action in ("block", "withdraw"):
                (target, rule_id), rules = entry["subject"].split(":")[0].split(), dict(rules)
                old = rules.pop(target, None)
                self.expect(old[0] == rule_id if old else action == "block" and rule_id not in used, "R1: a rule's id changed or came back", at, entry)
                used.add(rule_id)
                if action == "block":
                    kept = old[1] if old and number in authors and not authors[number]["body"]["replace"] else frozenset()
                    rules[target] = (rule_id, kept.union(entry["subject"].split(": ")[1].split()[0].rstrip(",;").split(",")))
            elif action == "add-token":
                tokens.add(entry["subject"].split()[0])
            elif action == "revoke-token":
                tokens.discard(entry["subject"])
            else:
                new = int(entry["subject"].split(":")[0].split()[1])
                # A change of one customer is stale only if that customer has changed. No two clients' customers share a prefix.
                author = authors.get(number)
                least = max(changed_in[author["name"]], changed_in[None]) if author and action == "set-customer" else version
                changed_in[author and author["name"]] = new
                self.expect(new == version + 1 and (not author or least <= author["based_on"] <= version), "G7 A12: a stale plan was taken", at, entry)
                self.expect(action != "start" or number == 1, "G7: a restart replaced the plan", at, entry)
                version = new
            states.append((rules, frozenset(tokens), version))
        self.states, self.invoked = states, invoked
        known = sorted(self.acks)  # (time, number): from then on, no read may be older
        floor = lambda at: max([number for got, number in known[:bisect.bisect(known, (at,))]], default=1)
        self.floor = floor
        self.ceiling = ceiling = lambda at: min([number for number, sent in invoked.items() if sent > at], default=len(log) + 1) - 1
        for number, sent in invoked.items():
            self.expect(floor(sent) < number, "R2: a write is ordered before one acknowledged earlier", sent, number)
        for call in sorted(self.ok("rules", "audit", "tokens", "plans", "plan", "customer"), key=lambda call: call["got"]):
            answer, op = call["answer"], call["op"]
            if op == "rules":
                shown = {rule["target"]: (rule["id"], frozenset(rule["protocols"])) for rule in answer["rules"] if rule["origin"] == "operator" and rule["state"] != "withdrawing"}
                fits = lambda n: states[n][0] == shown
            elif op == "audit":
                fits = lambda n: answer["entries"] == log[max(0, n - 30):n][::-1]
            elif op == "tokens":
                fits = lambda n: states[n][1] == {token["name"] for token in answer["tokens"]}
            else:
                fits = lambda n: states[n][2] == answer.get("version", answer.get("based_on"))
                if op == "plan":
                    self.expect(self.plan_texts.get(answer["version"], answer["customers"]) == answer["customers"], "G10: a plan's text changed", call["sent"], answer["version"])
            low, high = floor(call["sent"]), ceiling(call["got"])
            number = next((n for n in range(low, high + 1) if fits(n)), None)
            if self.expect(number, f"R2 A12 S7: a read of {op} is old or invented", call["sent"], lambda: (call["at"], low, high, [n for n in range(len(states)) if fits(n)][-5:])):
                bisect.insort(known, (call["got"], number))
        for call in self.calls:
            if call["token"] and call["code"] in (200, 401):
                is_valid = [call["token"] in states[n][1] for n in range(floor(call["sent"]), ceiling(call["got"]) + 1)]
                is_near_fault = self.faults_in(call["sent"] - 1, call["got"], ["controller"], linger=5)
                if call["code"] == 401:
                    self.expect(not all(is_valid), "A3 S5: a valid token got a 401", call["sent"], (call["op"], call["at"], call["token"]))
                else:
                    self.expect(any(is_valid) or call["op"] == "whoami" and is_near_fault, "S5: a revoked token was taken", call["sent"], (call["op"], call["at"], call["token"]))
        # Operators' rules at the edges: never older than 10 s, and never back to an earlier state while the edge runs.
        for edge, looks in self.looks.items():
            seen = 0
            for sent, got, filters in looks:
                shown = {target: (rule_id, frozenset(protocols)) for target, rule_id, protocols in filters if target.startswith("198.19.200.")}
                self.expect(len({it[0] for it in filters}) == len(filters), "B17 R1: an edge lists a target twice", sent, edge)
                near = self.faults_in(sent - 10, got, node=edge) or self.has_lost_majority(sent - 10, got, "controller")
                if near:
                    seen = 0 if any(fault["kind"] in ("kill", "old", "empty", "skew-kill") for fault in self.faults_in(sent - 3, got, node=edge)) else seen
                low = seen if near else max(seen, floor(sent - 10))
                number = next((n for n in range(low, ceiling(got) + 1) if states[n][0] == shown), None)
                if self.expect(number is not None, "B20 R5 E1: an edge's filters are old or went back", sent, (edge, low)):
                    seen = number

    # Counts

    def plans(self):
        last = self.ok("plans")[-1]["answer"]
        self.starts = []
        for plan in last["plans"][::-1]:
            start = self.start_of(plan["version"])
            rows = [line.split(",")[:2] for line in self.plan_texts.get(plan["version"], "").splitlines()[1:]]
            self.starts.append((start, plan["version"], sorted(((ipaddress.ip_network(prefix), name) for name, prefix in rows), key=lambda row: -row[0].prefixlen)))

    @functools.cache
    def owner(self, index, subnet):
        address = ipaddress.ip_address(subnet + ".0")
        return next(((str(prefix), name) for prefix, name in self.starts[index][2] if address in prefix), None)

    @functools.cache
    def true_rows(self, epoch, seconds, by):
        rows = collections.defaultdict(lambda: ZERO)
        if seconds > 1:
            for second in range(epoch, epoch + seconds):
                for key, count in self.true_rows(second, 1, by).items():
                    rows[key] = add(rows[key], count)
            return dict(rows)
        index = bisect.bisect([start for start, _, _ in self.starts], epoch) - 1
        for host, protocol, *count in self.truth.get(epoch, {"counts": []})["counts"]:
            subnet = host.rsplit(".", 1)[0]
            row = self.owner(index, subnet)
            if row:
                key = {"customer": row[1], "prefix": row[0], "subnet": subnet + ".0/24", "protocol": protocol, "host": host, "total": ""}[by]
                rows[key] = add(rows[key], count)
        return dict(rows)

    def counts(self, call, seconds, promise):
        answer, by, at = call["answer"], call["by"], call["sent"]
        epoch, total = answer["epoch"], vector(answer["total"])
        if any(self.truth.get(second, {"late": 0})["late"] > 5 for second in range(epoch - 1, epoch + seconds + 1)):
            return
        true_total = self.true_rows(epoch, seconds, "total").get("", ZERO)
        where = (call["at"], call["path"], answer["status"], f"epoch {epoch - self.begin:+.0f}")
        if answer["status"] != "complete":
            self.expect(answer["status"] == "open" or answer["missing"], "C10: partial, and nothing is named", at, where)
            around = [self.true_rows(second, 1, "total").get("", ZERO) for second in (epoch - 1, epoch + seconds)]
            return self.expect(all(a <= b for a, b in zip(total, functools.reduce(add, around, true_total))), "C13 B11: a partial count is too high", at, (where, total, true_total))
        if not self.expect(total == true_total, f"{promise}: a complete total is not the truth", at, (where, total, true_total)):
            return
        truth = self.true_rows(epoch, seconds, "host" if by == "counts" else by)
        for row in answer["rows"]:
            true = truth.get(row["key"], ZERO)
            if by == "counts" and "/" in row["key"]:
                network = ipaddress.ip_network(row["key"])
                true = functools.reduce(add, (count for subnet, count in self.true_rows(epoch, seconds, "subnet").items() if ipaddress.ip_network(subnet).subnet_of(network)), ZERO)
            slack = ZERO if row["exact"] else [unit / 1000 for unit in total]
            self.expect(all(t <= got <= t + s for t, got, s in zip(true, vector(row), slack)), f"{promise} C3 G6: a row is out of bound", at, (where, row, true))
        listed = {row["key"] for row in answer["rows"]}
        if by != "counts":
            least = max(total[1] / 1000, min((row["packets"] for row in answer["rows"]), default=0) * (len(listed) == 25)) if by == "host" else 0
            self.expect(all(key in listed for key, count in truth.items() if count[1] > least), "C4 A5: a row is left out", at, where)

    def windows(self):
        complete_at = {}
        for call in sorted(self.ok("window", "latest"), key=lambda call: call["got"]):
            self.counts(call, 1, "B15 C2")
            if call["answer"]["status"] == "complete":
                complete_at.setdefault(call["answer"]["epoch"], call["got"])
        for call in (call for call in self.calls if call["op"] in ("window", "latest")):
            answer, at, code = call["answer"], call["sent"], call["code"]
            epoch = call.get("epoch") or code == 200 and answer["epoch"]
            where = (call["at"], call["path"], f"epoch {epoch - self.begin:+.0f}", code, answer if code != 200 else (answer["status"], answer["missing"][:3]))
            is_calm = not self.faults_in((epoch or at) - 8, call["got"], linger=4) and (epoch or at) > self.begin + 8
            if call["op"] == "latest" and code == 200:
                self.expect(answer["stale"] or at - epoch - 1 < 5.2, "B22 C16: old data has no flag", at, where)
                self.expect(epoch + 1 < call["got"] + 0.2, "C16 N10: latest has not ended", at, where)
            if is_calm:
                self.expect(code == 200, "A1 C18: no answer with no fault", at, where)
            if code == 200 and call["op"] == "window" and at > epoch + 5.1 and epoch > self.begin + 8 and self.truth.get(epoch, {"late": 9})["late"] < 0.05:
                if not self.faults_in(epoch - 8, epoch + 6, linger=4) and not self.faults_in(epoch, call["got"], ["aggregator"]):
                    self.expect(answer["status"] == "complete", "C7: an undisturbed window is not complete", at, where)
            if complete_at.get(epoch, NEVER) < at and code in (200, 404) and call["got"] < epoch + 120:
                is_lost = any(len(fault["nodes"]) == 3 for fault in self.faults_in(epoch, call["got"], ["aggregator"]))
                self.expect(code == 200 and answer["status"] == "complete" or code == 404 and is_lost, "C8 C18: complete was taken back", at, where)

    def minutes(self):
        saved_at, superseded_at, first = {}, {}, {}
        for call in sorted(self.ok("minute"), key=lambda call: call["got"]):
            answer = call["answer"]
            self.counts(call, 60, "M4")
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
                if code == 503 and not self.faults_in(at, call["got"], node=call["at"], linger=5):
                    is_cut = any(fault["kind"] == "cut-some" for fault in self.faults_in(at, call["got"], linger=5))
                    self.expect(is_cut or any(self.has_lost_majority(at, call["got"], f"aggregator{shard}") for shard in range(3)), "M5: a saved minute is not served", at, where)
            elif code == 200 and not answer["saved"] and at > epoch + 60 + 4 + 15:
                is_excused = any(self.has_lost_majority(epoch + 55, at, f"aggregator{shard}", 15) for shard in range(3))
                self.expect(is_excused or not self.is_true_time_safe(epoch, at), "M2: a minute is saved late", at, where)
        last_fault = max((fault["healthy"] for fault in self.faults), default=0)
        for call in (call for call in self.calls if call["op"] == "minute" and call["sent"] > max(last_fault + 20, call["epoch"] + 85)):
            if call["epoch"] >= self.begin:
                self.expect(call["code"] == 200 and call["answer"]["saved"], "M2 M9: a minute is never saved", call["sent"], (call["path"], f"minute {call['epoch'] - self.begin:+.0f}", call["code"], call["answer"].get("missing")))
        for call in self.ok("series"):
            points = {point["epoch"]: point for point in call["answer"]["points"]}
            for epoch in (epoch for epoch, at in saved_at.items() if at < call["sent"] and epoch < int(call["path"].split("to=")[1].split("&")[0])):
                point, (status, total, _) = points.get(epoch, {}), first[epoch, ""]
                self.expect((point.get("status"), point.get("count")) == (status, total), "M3 M5 M10: a series differs from the saved minute", call["sent"], (call["at"], f"minute {epoch - self.begin:+.0f}", point, status, total))

    # Floods

    def floods(self):
        ended = {rule["id"]: rule for call in self.ok("last-history", "history") for rule in call["answer"]["rules"]}
        listings, floods = self.ok("rules"), {flood["target"]: flood for flood in self.run["floods"]}
        lives = {}
        for call in sorted(listings, key=lambda call: call["got"]):
            live = [rule for rule in call["answer"]["rules"] if rule["state"] != "withdrawing"]
            self.expect(len({rule["target"] for rule in live}) == len(live), "B17 R1: two rules for a target", call["sent"], "")
            for rule in (rule for rule in live if rule["origin"] != "operator"):
                lives.setdefault(rule["id"], {"listed": call["got"], "rule": rule, "gone": NEVER, "held": set()})
                life = lives[rule["id"]]
                self.expect(call["sent"] < life["gone"], "R2: a rule came back", call["sent"], rule)
                life.update(last=call["sent"], hold=rule["hold_seconds"] or life.get("hold"))
                life["held"].add(rule["held"])
            for rule_id, life in lives.items():
                if life["listed"] < call["sent"] and all(rule["id"] != rule_id for rule in live):
                    life["gone"] = min(life["gone"], call["got"])
            for rule in (rule for rule in live if rule["state"] == "installed" and rule["origin"] != "operator"):
                for edge, looks in self.looks.items():
                    index = bisect.bisect(looks, (call["got"],))
                    if index < len(looks) and looks[index][1] < ended.get(rule["id"], {"ended_at": NEVER})["ended_at"] / 1000 and not self.faults_in(call["sent"], looks[index][1], node=edge, linger=10):
                        self.expect(any(it[1] == rule["id"] for it in looks[index][2]), "R3: installed, and not at an edge", call["sent"], (edge, rule["target"]))
        self.lives, self.ended = lives, ended
        for rule_id, life in lives.items():
            rule, flood = life["rule"], floods.get(life["rule"]["target"])
            if not self.expect(flood, "D5 D6 D14 D24: a false or too wide block", life["listed"], rule):
                continue
            self.expect(rule["protocols"] == [flood["protocol"]], "D17: the wrong protocols", life["listed"], (rule, flood["protocol"]))
            gone = life["gone"]
            self.expect(gone == NEVER or rule_id in ended, "A9 B18: a rule vanished with no history", gone, rule)
            if any(rule_id == withdrawn for _, withdrawn in self.suppressions[rule["target"]]):
                continue
            spans = [span for span in flood["spans"] if span[0] < min(gone, life["last"]) - 1.5]
            quiet_from = spans[-1][1] if spans else flood["spans"][0][1]
            story = (rule["target"], f"flood {[(round(a - self.begin), round(b - self.begin)) for a, b in flood['spans']]}", f"routers {flood['routers']}",
                     "hidden" * flood["hidden"], f"last listed {life['last'] - quiet_from:.1f} s after it", life["held"])
            self.expect(gone > quiet_from + 59, "B19 R8 R12 R14: a rule ended early", gone, story)
            hold = life.get("hold") or 60
            if not self.faults_in(flood["spans"][0][0] - 5, life["last"], linger=5):
                self.expect(life["last"] < quiet_from + hold + 7, "R8: a rule ended late with no fault", life["last"], story)
            last_fault = max((fault["healthy"] for fault in self.faults), default=0)
            self.expect(life["last"] < max(quiet_from, last_fault + 5) + hold + 7, "R8 B12: a rule outlasts its flood and every fault", life["last"], story)
            for edge, looks in self.looks.items():
                for sent, got, filters in looks[bisect.bisect(looks, (life["listed"] + 3,)):bisect.bisect(looks, (life["last"] - 0.2,))]:
                    if not self.faults_in(min(sent - 10, life["listed"]), got, node=edge) and not self.has_lost_majority(sent - 10, got, "controller"):
                        if not self.expect(any(it[1] == rule_id for it in filters), "B12 R4 R5: a listed rule is not at an edge", sent, (edge, story)):
                            break
        for edge, looks in self.looks.items():
            strays = set()
            for sent, got, filters in looks:
                for target, rule_id, _ in filters:
                    self.expect(target in floods or target.startswith("198.19.200."), "D5 D6 D14 D24: a false filter", sent, (edge, target))
                    if target in floods and (edge, rule_id) not in strays and not self.faults_in(sent - 10, got, node=edge) and not self.has_lost_majority(sent - 10, got, "controller"):
                        is_due = lives[rule_id]["gone"] < sent - 10 if rule_id in lives else floods[target]["spans"][0][0] < sent - 30
                        if not self.expect(not is_due, "B20 R5: an orphan filter", sent, (edge, target, rule_id)):
                            strays.add((edge, rule_id))
        self.times = []
        for target, flood in floods.items():
            spans = list(flood["spans"])
            for at, withdrawn in self.suppressions[target]:
                spans = [part for a, b in spans for part in ((a, min(b, at)), (max(a, at + 12), b)) if part[0] < part[1]]
                older = {rule_id for when, rule_id in self.suppressions[target] if when <= at}
                for edge, looks in self.looks.items():
                    for sent, got, filters in looks[bisect.bisect(looks, (at,)):bisect.bisect(looks, (at + 11.5,))]:
                        is_kept = got > at + 11.8 or all(it[0] != target or it[1] in older for it in filters)
                        if not self.expect(is_kept, "R15: a suppressed target got a new filter", sent, (edge, target)):
                            break
            for start, end in spans:
                running = [n for n in flood["routers"] if not self.faults_in(start - 1, start + 3, node=f"collector-{n % 3}", linger=3)]
                if (end - start < 2 + bool(self.suppressions[target]) or flood["pps"] * len(running) / len(flood["routers"]) < 2 * flood["limit"]
                        or any(self.has_lost_majority(start - 1, start + 3, group) for group in ("controller", "aggregator0", "aggregator1", "aggregator2"))):
                    continue
                for edge, looks in self.looks.items():
                    if self.faults_in(start - 1, start + 3, node=edge, linger=3):
                        continue
                    later = looks[bisect.bisect(looks, (start,)):]
                    index = next((n for n, look in enumerate(later) if any(it[0] == target for it in look[2])), len(later))
                    took = later[index - 1][0] - start if index else 0
                    self.times.append(took)
                    self.expect(took < 3, "B4 B13 D1 D15 R6: a flood is blocked late", start, (edge, target, f"{took:.1f} s", flood["routers"]))
                    for sent, _, filters in later[index:]:  # a rule may still end in its flood's first second back
                        if start + 1.5 < sent < end - 0.3 and not self.faults_in(start, sent, node=edge, linger=10):
                            if not self.expect(any(it[0] == target for it in filters), "B12 R4 R12: a filter lapsed in mid-flood", sent, (edge, target, f"{sent - start:.1f} s after the span began", flood["hidden"])):
                                break

    def attacks(self):
        first_seen = {}
        for call in sorted(self.ok("attacks"), key=lambda call: call["got"]):
            shown = {it["id"]: it for it in call["answer"]["attacks"]}
            self.expect(len(shown) == len(call["answer"]["attacks"]), "U4 R1: an attack is listed twice", call["sent"], call["at"])
            if not call["answer"]["unheard"]:
                for rule_id, at in first_seen.items():
                    self.expect(at > call["sent"] - 10 or rule_id in shown, "U4 N8: an attack's record is gone", call["sent"], (call["at"], rule_id))
                for rule_id, life in self.lives.items():
                    if life["gone"] < call["sent"] - 15 and rule_id in shown:
                        self.expect(shown[rule_id]["ended_at"], "U4: an ended rule's record goes on", call["sent"], (call["at"], shown[rule_id]))
            for rule_id in shown:
                first_seen.setdefault(rule_id, call["got"])
        for call in (call for call in self.calls if call["op"] == "attack"):
            self.expect(call["code"] != 404, "A3 U4: an attack that was listed is a 404", call["sent"], (call["at"], call["path"]))
        records = {call["answer"]["id"]: call["answer"] for call in self.ok("last-attack")}
        floods = {flood["target"]: flood for flood in self.run["floods"]}
        for rule_id, life in self.lives.items():
            record, flood, at = records.get(rule_id), floods.get(life["rule"]["target"]), life["listed"]
            if not self.expect(record, "U4: a rule has no record", at, life["rule"]):
                continue
            # Each later owner of the target has a record of its own, and together they span the rule's life.
            owners = [records[key] for key in sorted(records) if key.split(".")[0] == rule_id]
            for earlier, later in itertools.pairwise(owners):
                self.expect(earlier["customer"] != later["customer"] and later["detected_at"] - (earlier["ended_at"] or 0) in (0, 1),
                            "U4: two owners' records do not meet", at, [(it["id"], it["customer"], it["detected_at"], it["ended_at"]) for it in owners])
            if not flood or not owners[-1]["ended_at"] or self.suppressions[record["target"]]:
                continue
            self.expect(rule_id not in self.ended or owners[-1]["ended_at"] == self.ended[rule_id]["ended_at"], "U4: a record and the history differ on the end", at,
                        lambda: (record["target"], owners[-1]["ended_at"], self.ended[rule_id]["ended_at"]))
            for part in owners if len(owners) > 1 else []:
                self.totals(part, flood, at, is_inherited=part["id"] != rule_id)
            amounts = {name: [(it["totals"][name] or {"packets": 0})["packets"] for it in owners] for name in ("dropped", "peak")}
            totals = {"dropped": {"packets": sum(amounts["dropped"])}, "peak": {"packets": max(amounts["peak"])},
                      "dropped_complete": all(it["totals"]["dropped_complete"] for it in owners)}
            self.totals({**record, "ended_at": owners[-1]["ended_at"], "totals": totals}, flood, at, is_inherited=False)

    def totals(self, record, flood, at, is_inherited):
        began, ended = record["detected_at"] / 1000, record["ended_at"] / 1000
        posts = [post for post in self.drops if record["target"] in post["drops"] and began - 1 < post["sent"] < ended + 1]
        # What was posted just before a change of hands may be the earlier owner's.
        own = [post for post in posts if post["code"] in (200, 204) and post["sent"] < ended - 2 and (post["sent"] > began or not is_inherited)]
        sure = sum(post["drops"][record["target"]] for post in own)
        most = sum(post["drops"][record["target"]] for post in posts if post["code"] != -1)
        totals = record["totals"]
        dropped = (totals["dropped"] or {"packets": 0})["packets"]
        story = (record["id"], record["target"], totals, f"posted {sure}..{most}", f"flood {flood['pps']} pps",
                 [(round(a - self.begin), round(b - self.begin)) for a, b in flood["spans"]])
        self.expect(dropped <= most * 1.02, "U6: a record has more drops than the edges reported", at, story)
        self.expect(dropped >= 0.95 * sure or not totals["dropped_complete"], "U6: a record is low and says it is complete", at, story)
        self.expect((totals["peak"] or {"packets": 0})["packets"] <= 1.5 * flood["pps"], "U6: a record's peak is far over the truth", at, story)


def main(folder, words=()):
    checker = Checker(folder)
    for step in (checker.ledger, checker.plans, checker.windows, checker.minutes, checker.floods, checker.attacks, checker.returns):
        step()
    print(checker.summary())
    return checker.report(words)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2:]))
