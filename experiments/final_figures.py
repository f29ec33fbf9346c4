#!/usr/bin/env python3
"""Takes the figures of docs/performance.md, and prints one line for each run.

    experiments/final_figures.py [--old BINARY] [--peers DIR] [--rounds N] GROUP...

Run it on an idle machine with 32 cores, from the repository's root, after `cargo build --release`. With `--old`, the
groups marked * alternate that build with this one, on the same seeds and shards. Times are p50/p99/longest in ms.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

NEW = "target/release/floodwall"
SLOWEST = 3
ROLES = "leader,aggregator,collector,enforcer"
WHOLE = "--preset carrier --seconds 40"
FIFTH = "--preset carrier --scale 0.2 --seconds 30"
HALF = "--preset carrier --scale 0.5 --seconds 30"
QUARTER = "--preset carrier --scale 0.25 --seconds 24"
SAME_ADDRESSES = "--preset tidy --scale 0.125 --seconds 18 --shards 2 --floods 1 --formats ipfix,v9,sflow --sampling 500,1000,2000,4096"
# The runs of each group, by name. A group that is compared with the old build starts with a star.
GROUPS = {
    "*whole": {"whole": WHOLE},
    "*kills": {"kills": f"{WHOLE} --kill leader,aggregator,collector"},
    "single": {"single": FIFTH},
    "dual": {"dual": f"{FIFTH} --dual-export"},
    "dual-kill": {"dual, killed": f"{FIFTH} --dual-export --kill collector"},
    "dual-half": {"dual, half": f"{HALF} --dual-export"},
    "*half": {"half": HALF},
    "*tidy": {"tidy": "--preset tidy --seconds 24"},
    "faults": {"faults": f"--preset carrier --seconds 72 --kill {ROLES} --pause {ROLES}"},
    "caches": {"caches": "--preset caches --seconds 76"},
    "*few-caches": {"few caches": "--preset caches --scale 0.125 --seconds 76"},
    "held": {f"held to {part}": f"--preset carrier --seconds 36 --hold-aggregators {part}" for part in (0.5, 0.25)},
    # The counting bytes are for each record, so four times their ratio is the figure. No flood takes a part of the rate.
    "bytes": {f"{times}x records": f"{SAME_ADDRESSES} --rate {times * 1_500_000}" for times in (1, 4)},
    "untuned": {
        "flat": f"{QUARTER} --zipf 0",
        "sFlow": f"{QUARTER} --formats sflow",
        "IPv6": f"{QUARTER} --ipv6-share 0.9",
        "scattered": f"{QUARTER} --scattered --customers 12500",
        "high limits": f"{HALF} --raise-limits 10",
        "tuned": QUARTER,
    },
}


def spread(times):
    return "{p50:.0f}/{p99:.0f}/{max:.0f}".format(**times) if times else "-"


def slowest(report):
    """The floods that lagged most: their kind and vector, when they began, and when they were provable, detected and stopped."""
    start = min(flood["onset"] for flood in report["floods"])
    floods = [flood for flood in report["floods"] if flood["block_ms"] and flood["ideal_ms"]]
    for flood in sorted(floods, key=lambda flood: flood["ideal_ms"] - flood["block_ms"])[:SLOWEST]:
        times = "/".join(str(flood[step]) for step in ("ideal_ms", "detect_ms", "block_ms"))
        yield f"{flood['kind']} {flood['vectors'][0]} at {(flood['onset'] - start) / 1000:.1f} {times}"


def summary(report):
    cost, lanes, counts, filters = (report[part] for part in ("cost", "lanes", "counts", "filters"))
    roles = [cost["roles"][role] for role in ("collector", "aggregator", "controller", "enforcer")]
    longest = lambda kind: (report["block_by_kind_ms"][kind] or {"max": 0})["max"]
    pace, near = report["pace"], report["block_near_fault_ms"]
    wrong = ", ".join(f"{count} {kind}" for kind, count in report["wrong_by_kind"].items())
    parts = [
        f"block {spread(report['block_ms'])} lag {(report['lag_ms'] or {'p99': 0})['p99']:.0f}",
        f"mix {longest('mix'):.0f} carpet {longest('carpet'):.0f}" + (f" near {spread(near)}" if near else ""),
        f"{cost['records_per_cpu_second'] / 1e6:.2f} M/CPU-s ({'+'.join(format(role['cores'], '.1f') for role in roles)})",
        f"B {lanes['counting_bytes'] or 0:.2f}+{lanes['alarm_bytes'] or 0:.2f}",
        f"breakdown {(report['random_breakdown_ms'] or {'p99': 0})['p99']:.0f}",
        f"MiB {roles[0]['largest_node_mib']:.0f}, {cost['proportional_mib']:.0f} (RSS {max(cost['resident_mib']):.0f})",
        f"windows {counts['complete_windows']}+{counts['completed_later']}/{counts['windows']}",
        f"generator {cost['own_cores']:.1f}, {pace['worst_delay_ms']} ms",
        f"routes {filters['routes']}, collateral {filters['collateral'] or 0:.1%}",
        f"FAIL {wrong}: {report['wrong'][0][:70]}" if wrong else "PASS",
    ]
    lines = ["; ".join(parts)]
    if len(report["faults"]) > 1:
        lines.append("; ".join(f"{what} {spread(times)}" for what, times in report["faults"]))
    lines.extend(counts["incomplete"][:1])
    return "\n  ".join([*lines, "slowest: " + "; ".join(slowest(report))])


def bench(name, options):
    with tempfile.NamedTemporaryFile("r") as result:
        run = subprocess.run([NEW, "bench", *options, "--json", result.name], check=False, capture_output=True, text=True)
        text = result.read()
    print(f"{name}: {summary(json.loads(text)) if text else run.stderr.strip()[-200:]}", flush=True)


def beside_fastnetmon(peers, rounds):
    """Both take 200,000 records a second in turn, and on other cores floods of four kinds. It needs Debian's fastnetmon."""
    ours = f"{Path(__file__).resolve().parent / 'as-a-peer'} %s {Path(NEW).resolve()} {{dir}} {{port}}"
    cost = ["cost", "--tools", "fastnetmon,custom", "--no-max", "--runs", str(rounds)]
    cost += ["--custom-cmd", ours % "up", "--custom-count", ours % "count"]
    ban = ["time-to-ban", "--tools", "fastnetmon-avg1,custom", "--no-crash", "--custom-cmd", ours % "up" + " {notify}"]
    start = lambda command, cores: subprocess.Popen(
        [peers / "run.py", *command, "--cores", cores], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    for run in [start(cost, "24-27"), start(ban, "8-11")]:
        output = run.communicate()[0]
        if run.returncode:
            sys.exit(f"failed: {run.args}")
        for tool, rows in json.loads(output.splitlines()[-1])["results"].items():
            shown = ("per_cpu_s", "rss_mib", "loss", "caught", "ms")
            rows = (f"{name}: " + ", ".join(f"{key} {row[key]}" for key in shown if key in row) for name, row in rows.items())
            print(tool.replace("custom", "floodwall"), "; ".join(rows), flush=True)


def main():
    by_name = {name.lstrip("*"): (name.startswith("*"), runs) for name, runs in GROUPS.items()}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("groups", nargs="+", choices=[*by_name, "fastnetmon", "nfcapd"], metavar="GROUP",
                        help=", ".join([*GROUPS, "fastnetmon", "nfcapd"]))
    parser.add_argument("--old", help="another build of floodwall")
    parser.add_argument("--peers", type=Path, help="a writable copy of the folder with which other tools are measured")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=100, help="of the first round")
    options = parser.parse_args()
    if not options.peers and {"fastnetmon", "nfcapd"} & set(options.groups):
        sys.exit("those groups need --peers")
    for group in options.groups:
        if group == "fastnetmon":
            beside_fastnetmon(options.peers, options.rounds)
        elif group == "nfcapd":
            rates = [str(millions * 1_000_000) for millions in (5, 10)]
            subprocess.run([Path(__file__).with_name("collector_rates.sh"), NEW, options.peers, *rates], check=False)
        else:
            is_compared, runs = by_name[group]
            for seed in range(options.seed, options.seed + options.rounds):
                for name, run in runs.items():
                    run = [*run.split(), "--seed", str(seed)]
                    if is_compared and options.old:
                        bench(f"old {name}", [*run, "--binary", options.old])
                    bench(name, run)


if __name__ == "__main__":
    main()
