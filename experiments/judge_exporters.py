"""Compares what play_past_exporters.py sent with what the cluster answered: judge_exporters.py FLOODWALL OUT"""

import bisect
import collections
import ipaddress
import json
import struct
import subprocess
import sys

binary, out = sys.argv[1:]
with open(out + ".json") as file:
    run = json.load(file)
limit, rate, steady_until = run["limit"], run["rate"], run["pauses"][0][0] - 3
truth, flows = collections.defaultdict(list), collections.Counter()
for stream, times in zip(run["streams"], run["sent"]):
    truth[stream[1]] = sorted(truth[stream[1]] + times)
    flows[stream[1]] += stream[3] * ("sflow" not in run["exporter"])  # an even spread can misplace one packet of each long flow


def between(host, start, end):
    return bisect.bisect_left(truth[host], end) - bisect.bisect_left(truth[host], start)


def datagrams():
    with open(out + ".pcap", "rb") as file:
        file.read(24)
        while len(head := file.read(16)) == 16:
            seconds, micros, size, _ = struct.unpack("<4I", head)
            yield seconds - run["began"] + micros / 1e6, file.read(size)


def hits(match, shape):
    protocol, src, src_port, dst_port, length, flags = shape
    bits, wanted = {"fin": 1, "syn": 2, "rst": 4, "psh": 8, "ack": 16, "urg": 32}, match.get("tcp_flags", {})
    return (match["protocol"] == protocol and not match.get("fragment")
            and ("src" not in match or ipaddress.ip_address(src) in ipaddress.ip_network(match["src"]))
            and all(match[key][0] <= value <= match[key][1] for key, value in (("src_port", src_port), ("dst_port", dst_port), ("length", length)) if key in match)
            and all(flags & bits[name] for name in wanted.get("set", [])) and not any(flags & bits[name] for name in wanted.get("clear", [])))


def share(matches, shapes):
    return sum(any(hits(match, shape) for match in matches) for shape in shapes) / len(shapes)


worst = max((lag for _, lag in run["late"]), default=0)
print(f"== {run['exporter']} at 1 in {rate}: the sender was at most {worst * 1000:.0f} ms late", "NOT JUDGED" * (worst > 0.1), run["dead"])
exported, arrivals = collections.Counter(), list(datagrams())
for line in subprocess.run([binary, "decode", out + ".pcap", "--json"], check=False, capture_output=True, text=True).stdout.splitlines():
    item = json.loads(line)
    exported[item["dst"]] += item["packets"] * (1 if "ovs-ipfix" in run["exporter"] else rate) * (item.get("direction") != "egress")

floods = {stream[1] for stream in run["streams"] if stream[0] == "flood"}
print("innocent blocked:", {host: (round(seen[0][0], 1), seen[0][1]) for host, seen in run["filters"].items() if host not in floods})
results = collections.defaultdict(list)
for (role, host, kind, senders, times, start, length), shapes in zip(run["streams"], run["shapes"]):
    seen = run["filters"].get(host, [])
    if role == "service" and any(share(matches, shapes) for _, matches in seen):
        print("service hit:", host, seen)
    if role != "flood":
        continue
    paused = any(at - length - 2 < start < at + pause + 2 for at, pause in run["pauses"])
    came = [at for at, data in arrivals if start < at and ipaddress.ip_address(host).packed in data]
    if kind == "ntp":
        came = came[:1] + [at for at in came if at < start + 4]
    left = max((times * (1 - share(matches, shapes)) + 0.3 * (kind == "ntp") for _, matches in seen), default=0)
    results[f"{'paused' if paused else 'steady'} {times}x"].append(round(seen[0][0] - start, 1) if seen else None)
    if not seen or left >= 1 or seen[0][0] > came[0] + 3:
        print(f"  {'paused' if paused else 'steady'} {host} {kind}/{senders} {times}x at {start:.1f}: exported {exported[host]} of {len(truth[host])},",
              f"arrived {came and (round(came[0] - start, 1), round(came[-1] - start, 1))}, blocked {seen and round(seen[0][0] - start, 1)}, leaves {left:.2f}")
for name, took in sorted(results.items()):
    print(name, "blocked after", took)

last, first, wrong, counted = {}, {}, [], collections.Counter()
for second, _, code, window in run["windows"]:
    if code == 200:
        first.setdefault(second, window)
        last[second] = window
print("not answered:", [(second, code) for second, _, code, _ in run["windows"] if code != 200])
print("after 4 s:", "".join(window["status"][0] for window in first.values()))
print("at last:  ", "".join("R" if window["revised"] else window["status"][0] for window in last.values()))
print("reasons:", collections.Counter(item["reason"] for window in last.values() for item in window["missing"]))
for second, window in last.items():
    doubt = 0.05 + window["precision_ms"] / 1000
    for row in window["rows"]:
        counted[row["key"]] += row["packets"]
        least, most = between(row["key"], second + doubt, second + 1 - doubt), between(row["key"], second - doubt, second + 1 + doubt)
        chance = 2 + flows[row["key"]] if rate == 1 else 4.5 * (max(most, rate) * rate) ** 0.5
        if window["status"] == "complete" and not least - chance <= row["packets"] <= most + chance:
            wrong.append((second, row["key"], row["packets"], between(row["key"], second, second + 1)))
for name, some in (("steady", [item for item in wrong if item[0] < steady_until]), ("later", [item for item in wrong if item[0] >= steady_until])):
    print(f"{name}: {len(some)} wrong counts in {len({item[0] for item in some})} complete windows (second, host, read, sent)", some[:14])
print("precision_ms:", sorted(collections.Counter(round(window["precision_ms"], -2) for window in last.values()).items()))
ended = [host for host in truth if truth[host][-1] < 115]
print("hosts that ended: sent", sum(len(truth[host]) for host in ended), "exported", sum(exported[host] for host in ended), "counted", sum(counted[host] for host in ended))
print(*run["status"].splitlines()[:2], sep="\n")
print("at the end:", [{key: value for key, value in item.items() if value} for item in run["health"][-1][1]["exporters"]])
