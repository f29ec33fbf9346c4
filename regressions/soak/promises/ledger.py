"""The audit log gives the order of all writes. Everything else is checked against the states that it passes through."""

import bisect
import collections
import itertools
import re

from .record import (
    RESTARTS,
    Record,
    group_of,
    ordered_ports,
)
from .tally import NEVER


class Floor:
    """The newest write that was known at each time. From then on, no read may be older."""

    def __init__(self, acks):
        self.steps = [(0, 1)]  # both time and number rise
        for got, number in sorted(acks):
            self.learn(got, number)

    def __call__(self, at):
        return self.steps[bisect.bisect(self.steps, (at,)) - 1][1]

    def learn(self, got, number):
        index = bisect.bisect(self.steps, (got, number))
        if self.steps[index - 1][1] < number:
            self.steps[index:bisect.bisect(self.steps, number, key=lambda step: step[1])] = [(got, number)]


class Ledger(Record):
    def ledger(self):
        finals, end = [call["answer"]["entries"][::-1] for call in self.ok("last-audit")], self.run["end"]
        self.expect(len(finals) == 3, "A1: a controller does not answer at the end", end, len(finals))
        log = finals[0]
        self.expect(all(other == log for other in finals), "S7: the controllers' audit logs differ", end, "")
        self.expect([entry["number"] for entry in log] == list(range(1, len(log) + 1)), "S7: the audit log has holes", end, "")
        self.plan_texts = {call["answer"]["version"]: call["answer"]["customers"] for call in self.ok("old-plan")}
        rows = self.rows_of = lambda version: {tuple(line.split(",")[:2]) for line in self.plan_texts.get(version, "").splitlines()[1:] if line[:1] != "#" and ",*," not in line}
        places = collections.defaultdict(list)
        for entry in log:
            if entry["action"] in ("block", "withdraw", "drain"):
                places[entry["action"], entry["comment"]].append(entry["number"])
            elif entry["action"].endswith("-token"):
                places[entry["action"], entry["subject"].split()[0]].append(entry["number"])
            elif entry["action"] in ("reload", "set-customer", "sync"):
                version = int(entry["subject"].split(":")[0].split()[1])
                for _, prefix in (row for row in rows(version) - rows(version - 1) if row[1].endswith("/32")):
                    places["set-plan", prefix].append(entry["number"])
        is_open = lambda call: call["code"] == 0 or call["code"] == 503 and "may or may not" in call["answer"]["error"]
        by_key, invoked, authors = collections.defaultdict(list), {}, {}
        for call in (call for call in self.calls if call["op"] in ("block", "withdraw", "add-token", "add-portal", "revoke-token", "set-plan", "drain")):
            by_key[call["op"].replace("portal", "token"), call["tag"]].append(call)
        for key, calls in by_key.items():
            numbers, acked, at = places.pop(key, []), [call for call in calls if call["code"] == 200], calls[0]["sent"]
            self.expect(len(numbers) <= 1 and len(acked) <= 1, "S7: a write took effect twice", at, (key, numbers))
            if acked and self.expect(numbers, "B18 R2 S7: an acknowledged write is lost", at, acked[0]):
                self.acks.append((acked[0]["got"], numbers[0]))
                self.expect(log[numbers[0] - 1]["by"] == (acked[0]["token"] or "operator"), "S7: the wrong token is named", at, key)
            if not acked and not any(map(is_open, calls)):
                self.expect(not numbers, "A3 S5: a refused write took effect", at, calls)
            for number in numbers:
                invoked[number], authors[number] = calls[0]["sent"], (acked or calls)[0]
        self.expect(not places, "S7: an audit line that no client asked for", end, dict(places))
        # A state is the orders {target: (rule, {port: end})}, the tokens and drains {name: end}, and the plan's version.
        states, rules, tokens, drains, version, revisions = [({}, {}, {}, 0)], {}, {}, {}, 0, {}
        listed_at, changed_in = collections.defaultdict(list), collections.Counter()
        for call in self.ok("rules"):
            for rule in call["answer"]["rules"]:
                listed_at[rule["id"], rule["revision"]].append(call["got"])
        for entry in log:
            number, action, at, author = entry["number"], entry["action"], entry["at"] / 1000, authors.get(entry["number"])
            rules, tokens, drains, body = dict(rules), dict(tokens), dict(drains), author and author["body"] or {}
            until = at + body.get("expires_in_s", NEVER)
            if re.fullmatch(r"t\d+", entry["by"]):
                self.expect(entry["by"] in tokens, "S5: a revoked token changed something", at, entry)
                self.expect(not author or author["sent"] < tokens.get(entry["by"], NEVER) + 0.1 or not self.is_true_time_safe(at - 30, at + 30), "T1: an expired token changed something", at, entry)
            if action in ("block", "withdraw"):
                target, rule_id = entry["subject"].split(": ")[0].split()[:2]
                old_id, orders = rules.pop(target, (None, {}))
                self.expect(old_id == rule_id or all(it <= at + 0.1 for it in orders.values()), "R1 K17: a rule's id changed while it had orders", at, (entry, old_id, orders))
                guard = body.get("revision", author and author.get("revision"))
                if guard is not None and old_id == rule_id:
                    seen = [got for got in listed_at[rule_id, guard] if got <= author["sent"]]
                    self.expect(not seen or revisions.get(rule_id, 0) <= seen[-1], "A17: a change went through over a newer revision", at, entry)
                if action == "block" and author:
                    revisions[rule_id] = author["sent"]
                    rules[target] = (rule_id, {**({} if body.get("replace") or old_id != rule_id else orders), author["port"]: until})
                elif target in self.by_target:
                    self.suppressions[target].append((at, rule_id))
            elif action == "add-token":
                tokens[entry["subject"].split()[0]] = until
            elif action == "revoke-token":
                tokens.pop(entry["subject"].split()[0], None)
            elif action == "drain":
                node = entry["subject"].split()[0]
                others = [it for it, ends in drains.items() if it != node and group_of(it) == group_of(node) and ends > at + 0.1]
                self.expect(not others or node.startswith("enforcer"), "J3: a drain leaves no majority", at, (entry, others))
                self.expect(not node.startswith("collector") or at < self.begin + 5, "J3: the only collector of a router is drained", at, entry)
                drains[node] = until
            elif action == "end-drain":
                drains.pop(entry["subject"], None)
            elif action == "pause":
                self.pauses.append([at, NEVER])
            elif action == "resume":
                for pause in self.pauses:
                    pause[1] = min(pause[1], at)
            else:
                new = int(entry["subject"].split(":")[0].split()[1])
                # A change of one customer is stale only if that customer has changed. No two clients' customers share a prefix.
                least = max(changed_in[author["name"]], changed_in[None]) if author and action == "set-customer" else version
                changed_in[author and author["name"]] = new
                self.expect(new == version + 1 and (not author or author["based_on"] is None or least <= author["based_on"] <= version), "G7 A12: a stale plan was taken", at, entry)
                self.expect(action != "start" or number == 1, "G7: a restart replaced the plan", at, entry)
                if author and version in self.plan_texts:
                    wanted = {row for row in rows(version) if row[0] != author["name"]} | {(author["name"], it) for it in author["prefixes"]}
                    self.expect(rows(new) == wanted, "Y1 Y2 A12: a change of owners did something else", at, (entry, rows(new) ^ wanted))
                version = new
            states.append((rules, tokens, drains, version))
        floor, begun = Floor(self.acks), sorted((sent, number) for number, sent in invoked.items())
        least_from = [*itertools.accumulate((number for _, number in begun[::-1]), min, initial=len(log) + 1)][::-1]
        ceiling = lambda at: least_from[bisect.bisect(begun, (at, NEVER))] - 1
        for number, sent in invoked.items():
            self.expect(floor(sent) < number, "R2: a write is ordered before one acknowledged earlier", sent, number)

        def has_orders(n, shown, got):
            """Every order that has not ended is there, and no order that was replaced or withdrawn."""
            return (all(ports <= states[n][0].get(target, (0, {}))[1].keys() for target, (_, ports) in shown.items())
                    and all(shown.get(target, (0, ()))[0] == rule_id and port in shown[target][1]
                            for target, (rule_id, orders) in states[n][0].items() for port, until in orders.items() if until > got + 0.1))

        def expiry(n, shown, sent, got, where, grace):
            if self.can_commit(sent - grace, got):
                late = [(target, port, round(sent - states[n][0][target][1][port], 1)) for target, (_, ports) in shown.items() for port in ports if states[n][0][target][1][port] < sent - grace]
                self.expect(not late, "K17 K19: an order outlives its end", sent, (where, late))

        for call in sorted(self.ok("rules", "audit", "tokens", "plans", "plan", "customer", "drains"), key=lambda call: call["got"]):
            answer, op, sent, got = call["answer"], call["op"], call["sent"], call["got"]
            if op == "rules":
                shown = {rule["target"]: (rule["id"], ordered_ports(rule["matches"])) for rule in answer["rules"] if rule["state"] != "withdrawing"}
                fits = lambda n: has_orders(n, shown, got)
            elif op == "audit":
                fits = lambda n: answer["entries"] == log[max(0, n - 30):n][::-1]
            elif op == "tokens":
                shown = {token["name"] for token in answer["tokens"]}
                fits = lambda n: states[n][1].keys() == shown
            elif op == "drains":
                shown = {drain["target"] for drain in answer["drains"]}
                fits = lambda n: {it for it, ends in states[n][2].items() if ends > got + 0.1} <= shown <= {it for it, ends in states[n][2].items() if ends > sent - 0.5}
            else:
                shown = answer.get("version", answer.get("based_on"))
                fits = lambda n: states[n][3] == shown
            low, high = floor(sent), ceiling(got)
            number = next((n for n in range(low, high + 1) if fits(n)), None)
            if self.expect(number, f"R2 K17 J6 T6 A12 S7: a read of {op} is old or invented", sent, lambda: (call["at"], low, high, [n for n in range(len(states)) if fits(n)][-5:])):
                floor.learn(got, number)
                if op == "rules":
                    expiry(number, shown, sent, got, call["at"], 2)
        for call in (call for call in self.calls if call["token"] and call["code"] in (200, 401)):
            if call["token"].startswith("c-"):
                self.expect(call["code"] == 200, "T2 T6: a customer's token got a 401", call["sent"], (call["op"], call["at"]))
                continue
            ends = [states[n][1].get(call["token"], 0) for n in range(floor(call["sent"]), ceiling(call["got"]) + 1)]
            where = (call["op"], call["at"], call["token"], f"ends {[round(it - call['sent'], 1) if it else None for it in {*ends}]}")
            if call["code"] == 401:  # a token's life counts from some moment between its request and its commit
                made = by_key["add-token", call["token"]][0]
                self.expect(min(*ends, made["sent"] + made["body"].get("expires_in_s", NEVER)) < call["got"] + 0.1, "A3 S5 T1: a valid token got a 401", call["sent"], where)
            else:
                self.expect(max(ends) > call["sent"] - 0.1, "S5 T1: a revoked or expired token was taken", call["sent"], where)
        # Operators' orders at the edges: never older than 10 s, and never back to an earlier state while the edge runs.
        for edge, looks in self.looks.items():
            seen = 0
            for sent, got, filters in looks:
                shown = {target: (rule_id, ordered_ports(matches)) for target, (rule_id, matches) in filters.items()}
                near = self.faults_in(sent - 10, got, edge) or self.has_lost_majority(sent - 10, got, "controller")
                if any(fault["kind"] in RESTARTS for fault in self.faults_in(sent - 3, got, edge)):
                    seen = 0
                low = seen if near else max(seen, floor(sent - 10))
                number = next((n for n in range(low, ceiling(got) + 1) if has_orders(n, shown, got)), None)
                if self.expect(number is not None, "B20 R5 E1 K17: an edge's orders are old or went back", sent, lambda: (edge, low, [n for n in range(len(states)) if has_orders(n, shown, got)][-3:])):
                    seen = number
                    if not near:
                        expiry(number, shown, sent, got, edge, 3)
