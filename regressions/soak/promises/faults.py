"""A fault excuses only its own time: blocks and filters come once it is over, and partial counts keep their bounds."""

import collections

from .record import ALERTS, RESTARTS, ROUTERS, SHARDS, Record, group_of, is_hit
from .tally import ZERO


class Faults(Record):
    def is_owed(self, flood, edge, at):
        heard = [n for n in flood["routers"] if any(not self.faults_in(at - 1, at + 3, f"collector-{it}", linger=3) for it in ROUTERS[n][1])
                 and not (flood["hidden"] and self.keeps_ended_filter(self.edge_of(n), flood["targets"], at, at + 3))]
        return (self.sent_pps(flood, at) * len(heard) / len(flood["routers"]) >= 2 * flood["limit"] and (flood["kind"] != "total" or len(heard) == len(flood["routers"]))
                and not self.has_lost_majority(at - 1, at + 3, "controller", *SHARDS) and not self.faults_in(at - 1, at + 3, edge, linger=3) and not self.is_paused(at - 3, at + 3)
                and not any(when - 3 < at < when + 13 for when, _ in self.suppressions[flood["target"]]))

    def floods_after_faults(self):
        for flood in (it for it in self.run["floods"] if it["kind"] not in ALERTS):
            left = lambda filters: flood["pps"] * sum(not is_hit(filters.get(it, (0, []))[1], flood["shape"]) for it in flood["targets"]) / len(flood["targets"])
            for (start, end), (edge, looks) in ((span, it) for span in flood["spans"] for it in self.looks.items()):
                was_owed = True
                for at in (start + n / 2 for n in range(int(2 * (end - start - 2)) + 1)):
                    is_owed = self.is_owed(flood, edge, at)
                    if is_owed and not was_owed:
                        later = [look for look in looks if look[0] > at]
                        index = next((n for n, look in enumerate(later) if left(look[2]) < flood["limit"]), len(later))
                        took = later[index - 1][0] - at if index else 0
                        self.expect(took < 3, "B13 after a fault: a lasting flood is not blocked", at, (edge, f"{took:.1f} s", self.story(flood)))
                    was_owed = is_owed

    def restored_filters(self):
        for rule_id, life in self.lives.items():
            for edge, looks in self.looks.items():
                for sent, got, filters in (it for it in looks if life["listed"] + 3 < it[0] and it[1] < life["last"] - 0.2):
                    if self.faults_in(life["listed"], sent - 10, edge) and not self.faults_in(sent - 10, got, edge) and not self.has_lost_majority(sent - 10, got, "controller"):
                        if not self.expect(filters.get(life["rule"]["target"], [0])[0] == rule_id.split()[0], "B20 after a fault: a filter is not restored", sent, (edge, rule_id, life["rule"]["target"])):
                            break

    def partial_windows(self):
        """The routers keep 80 ms away from each second's edge, so no record belongs next door unless they were late."""
        for call in self.ok("window", "latest"):
            answer, by = call["answer"], call["by"]
            epoch = answer["epoch"]
            if answer["status"] == "complete" or not answer.get("total") or any(self.truth.get(it, {"late": 9})["late"] > 0.03 for it in range(epoch - 2, epoch + 3)):
                continue
            true = self.true_rows(epoch, 1, "total").get("", ZERO)[1]
            where = (call["at"], call["path"], answer["status"], f"epoch {epoch - self.begin:+.0f}", answer["missing"][:3])
            self.expect(answer["total"]["packets"] <= true, "B11 in a partial window: the total is above the truth", epoch, (answer["total"]["packets"], true, where))
            for row in answer["rows"] if by in ("protocol", "subnet", "host") else ():
                most = self.true_rows(epoch, 1, by).get(row["key"], ZERO)[1] + true / 1000
                if not self.expect(row["packets"] <= most, "B11 in a partial window: a row is above the truth", epoch, (row, most, where)):
                    break

    def partial_minutes(self):
        complete = collections.defaultdict(dict)
        for call in self.ok("window", "seconds"):
            for it in call["answer"]["points"] if call["op"] == "seconds" else [{**call["answer"], "count": call["answer"]["total"]}]:
                if it["status"] == "complete":
                    complete[it["epoch"] // 60 * 60][it["epoch"]] = it["count"]["packets"]
        for epoch, answer in {call["epoch"]: call["answer"] for call in self.ok("minute") if call["answer"]["saved"]}.items():
            faults = self.faults_in(epoch, epoch + 90)
            restarted = {node for it in faults if it["kind"] in RESTARTS for node in it["nodes"]}
            may_lose = (any(sum(group_of(it) == shard for it in restarted) == 3 for shard in SHARDS)
                        and any(node.startswith("collector") for it in faults if it["kind"] in ("kill", "old", "empty") for node in it["nodes"]))
            least = sum(complete[epoch].values())
            self.expect(may_lose or answer["total"]["packets"] >= least, "M9 in a partial minute: complete windows are left out", epoch, (answer["total"], least, answer["missing"][:4]))
