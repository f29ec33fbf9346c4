"""What the checkers of all loads share: reading a record, and counting what held and what did not."""

import collections
import glob
import json
import re

NEVER, ZERO = float("inf"), (0, 0, 0)


def plan_dates(folder: str) -> dict[int, int]:
    """The second in which each plan takes effect, by its version, as the nodes logged it. A revision's own time does not say."""
    dates = {}
    for path in glob.glob(folder + "/*.log"):
        with open(path, errors="replace") as file:
            found = re.findall(r"(?:plan committed|plans received) version=(\d+) from=(\d+)", file.read())
        dates |= {int(version): int(start) for version, start in found}
    return dates


def load(folder, name):
    with open(f"{folder}/{name}.jsonl") as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def vector(count):
    return count["records"], count["packets"], count["bytes"]


def add(a, b):
    return a[0] + b[0], a[1] + b[1], a[2] + b[2]


class Tally:
    def __init__(self, folder):
        with open(folder + "/run.json") as file:
            self.run = json.load(file)
        self.dates = plan_dates(folder)
        self.begin, self.faults = self.run["begin"], load(folder, "faults")
        self.calls = sorted(load(folder, "clients-ledger") + load(folder, "clients-traffic"), key=lambda call: call["sent"])
        self.suppressions, self.acks, self.times = collections.defaultdict(list), [], []
        self.checked, self.breaches = collections.Counter(), collections.defaultdict(list)

    def start_of(self, version: int) -> int:
        """A revision that no node got changed only notes, or gave way to the next plan."""
        later = [it for it in self.dates if it >= version]
        return 0 if version == 1 else self.dates[min(later)] if later else max(self.dates.values())

    def ok(self, *ops):
        return [call for call in self.calls if call["op"] in ops and call["code"] == 200]

    def expect(self, holds, promise, at, detail):
        self.checked[promise.split(":")[0]] += 1
        if not holds:
            self.breaches[promise].append((at, detail() if callable(detail) else detail))
        return holds

    def returns(self):
        for fault in self.faults:
            self.expect(fault["is_back"], "N1 N2: a node did not come back", fault["ended"], fault)

    def summary(self):
        return (f"{len(self.calls)} requests {dict(collections.Counter(call['code'] for call in self.calls))}, {len(self.faults)} faults, {len(self.run['floods'])} floods, "
                f"{len(self.acks)} acknowledged writes, slowest block {max(self.times, default=0):.2f} s")

    def report(self, arguments):
        """Prints each kind of breach, or more examples of those that have the given words. Returns the exit code."""
        words = [it for it in arguments if it != "-v"]
        if "-v" in arguments:
            print("checked:", ", ".join(f"{promise} x{count}" for promise, count in sorted(self.checked.items())))
        for promise, cases in sorted(it for it in self.breaches.items() if all(word in it[0] for word in words)):
            most = 12 if words else 2
            print(f"\n{promise} ({len(cases)})")
            for at, detail in cases[::-(-len(cases) // most)]:
                print(f"  at {at - self.begin:.1f}: {str(detail)[:650]}")
                near = [f"{it['kind']} {'+'.join(it['nodes'])} {it['began'] - self.begin:.1f}..{it['ended'] - self.begin:.1f}" for it in self.faults if it["began"] <= at + 3 and at - 8 <= it["healthy"]]
                print("      faults: " + "; ".join(near).replace("aggregator", "agg"))
        print(f"{sum(map(len, self.breaches.values()))} breaches of {len(self.breaches)} kinds")
        return int(bool(self.breaches))
