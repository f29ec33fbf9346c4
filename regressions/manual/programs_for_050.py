"""A program that was written from 0.5.0's manual makes the same requests and runs the same commands against both versions.

Right: each gets the same status or exit code, and every field that it got, with its type. No route, parameter, option or metric
is gone. The only exceptions are in `ANNOUNCED`, whose words the changelog must have.
"""

import json
import re
import shlex
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_rig import Traffic, record
from ops_rig import Cluster, judge, read, until

CUSTOMERS = "customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,100k,\nbolt,198.19.0.0/16,100k,true\n"
# A part of a difference, and words from the changelog's step for it.
ANNOUNCED = {"may_change_action": "`may_change_action`", "route.revoked": "`revoked` is now `restored`",
             '"protocols": ["tcp"]': "It now joins that rule"}
REQUESTS = """
GET /windows/latest?by=host&limit=5
GET /windows/$second?by=subnet&protocol=udp&customer=acme
GET /windows/$second?by=prefix&within=198.18.0.0/16&limit=0
GET /windows/1
GET /windows/latest?colour=red
POST /windows/$second/counts {"targets": ["198.18.0.7", "198.18.0.0/24"]}
GET /minutes/$minute?by=protocol
GET /series/seconds?from=$second&to=$later
GET /series/minutes?from=$minute&to=$end&step=60&customer=acme
GET /peaks?from=$minute&to=$end
GET /rules/review?target=198.18.2.0/24
POST /rules {"target": "198.18.2.1", "protocols": ["udp"], "comment": "ticket 17"}
POST /rules {"target": "198.18.2.1", "protocols": ["udp"]}
POST /rules {"target": "198.18.2.1", "protocols": ["udp", "icmp"]}
POST /rules {"target": "198.18.2.1", "protocols": ["tcp"]}
POST /rules {"target": "198.18.2.1", "signatures": ["dns", "syn"], "rate_limit_bps": 1000000, "replace": true}
POST /rules {"target": "203.0.113.1"}
GET /rules
GET /rules/$rule
GET /rules/history
GET /alerts
GET /attacks?from=$minute&to=$later&customer=acme&within=198.18.0.0/16
GET /attacks/$ended
GET /attacks/$rule
GET /attacks/$ended/report
DELETE /suppressions?target=198.18.1.7
DELETE /suppressions?target=198.18.1.7
DELETE /rules/$ended
PUT /pause {"paused": true}
GET /problems
PUT /pause {"paused": false}
GET /status
GET /exporters
GET /lookup/198.18.0.7
GET /lookup/203.0.113.1
GET /explain/198.18.0.7
GET /explain/203.0.113.1
GET /customers?q=acme
GET /customers/acme
PUT /customers/cask {"based_on": 1, "rows": [{"prefix": "192.0.2.0/24"}]}
DELETE /customers/cask?based_on=1
DELETE /customers/cask?based_on=2
POST /reload?dry_run=true {"alert_only": true, "based_on": 3}
POST /reload {"customers": $customers}
POST /reload?force=true {"customers": $customers}
GET /plans
GET /plans/current
GET /plans/2/changes
GET /suggestions?from=$minute&to=$end
POST /preview?from=$minute&to=$end {"customers": $customers}
POST /tokens {"name": "night", "role": "viewer"}
GET /tokens
DELETE /tokens/night
GET /whoami
GET /audit
"""
COMMANDS = """
nodes --json
check
status --json
status --exporters --json
top --json
explain 198.18.0.7 --json
explain 203.0.113.1 --json
rules --json
rules add 198.18.3.1 --protocol udp --rate-limit 10M --comment ticket --json
rules show 198.18.0.7 --json
rules show 198.18.9.9
rules withdraw 198.18.3.1 --suppress 0s --json
attacks --json
attacks show $ended --json
export
suggest --json
preview --json
plan --json
plan pull
plan diff --json
reload --json
customer show acme --json
token add day --role responder --json
token list --json
audit --json
add collector
"""


def fields(value, path):
    """Each field that has a value, with its type. Free-form maps are keyed by data, which both clusters share."""
    if isinstance(value, dict):
        return {path} | {field for key, it in value.items() for field in fields(it, f"{path}.{key}")}
    if isinstance(value, list):
        return {path, f"{path} is a list"} | {field for it in value for field in fields(it, path + "[]")}
    return {path} | ({f"{path} is {'a number' if type(value) in (int, float) else type(value).__name__}"} if value is not None else set())


def options(program, *command):
    text = subprocess.run([program, "help", *command], capture_output=True, text=True).stdout
    listed = re.search(r"(?s)Commands:\n(.*?)(\n\n|$)", text)
    inner = set(re.findall(r"(?m)^  ([a-z-]+)", listed[1] if listed else "")) - {"help"}
    own = {" ".join([*command, option]) for option in re.findall(r"(?m)^ +(?:-\w, )?(--[a-z-]+)", text)}
    return own.union(*(options(program, *command, it) for it in inner))


def offers(program):
    with Cluster(CUSTOMERS, program=program) as cluster:
        traffic = Traffic(cluster, "198.18.9.1")
        time.sleep(8)
        for host in ("198.18.0.7", "198.18.1.7", "198.19.0.7"):
            traffic.play(host, [record(host)] * 4)
        until(lambda: len(cluster.filters()) == 2, 60)
        time.sleep(6)
        traffic.end("198.18.1.7")
        rule, ended = (cluster.filters()[it]["rule_id"] for it in ("198.18.0.7/32", "198.18.1.7/32"))
        drops = cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": "198.18.1.7/32", "packets": 9, "bytes": 900}]})
        answers = {"POST /drops": drops, "DELETE /rules": cluster.api(f"/rules/{ended}?suppress_seconds=600&comment=over", method="DELETE")}
        minute = int(time.time()) // 60 * 60
        cluster.wait_saved(minute)
        time.sleep(12)
        now = int(time.time())
        values = {"rule": rule, "ended": ended, "minute": minute, "end": minute + 60, "second": now - 8, "later": now - 6,
                  "customers": json.dumps(CUSTOMERS.replace("100k", "150k"))}

        def are_installed():
            return all(it["installed_at"] for it in cluster.get("/rules")["rules"])

        def fill(line):
            return re.sub(r"\$(\w+)", lambda found: str(values[found[1]]), line)

        for number, line in enumerate(REQUESTS.strip().splitlines()):
            method, path, *body = fill(line).split(" ", 2)
            answers[f"{number} {line}"] = cluster.api(path, json.loads(body[0]) if body else None, method)
            if (method, path) == ("POST", "/rules"):
                until(are_installed, 5)
        answers["GET /filters"] = cluster.ask("enforcer-0", "/api/v1/filters")
        # Both versions save a changed rule's record up to a second later, and only then list it.
        until(lambda: any(it["rate_limit_bps"] for it in cluster.get("/attacks")["attacks"]), 5)
        for line in COMMANDS.strip().splitlines():
            done = cluster.cli(*shlex.split(fill(line)))
            if line.startswith("rules add"):
                until(are_installed, 5)
            is_json = done.stdout[:1] in ("{", "[")
            answers[line] = done.returncode, json.loads(done.stdout) if is_json else dict.fromkeys(done.stdout.splitlines()[:line == "export"])
        print(program, {name: code for name, (code, _) in answers.items() if code not in (0, 200)})
        found = {it for name, (code, answer) in answers.items() for it in fields(answer, name + ": ") | {f"{name} gives {code}"}}
        for path, methods in cluster.get("/openapi.json")["paths"].items():
            found |= {f"{method} {path} takes {it['name']}" for method in methods for it in [{"name": "it"}, *methods[method].get("parameters", [])]}
        # The type `info` is a gauge whose samples' name ends in `_info`, so a query finds the same series under either.
        pages = [re.sub(r"(?m)^(# TYPE \w+) info$", r"\1_info gauge", cluster.ask(node, "/metrics")[1]) for node in cluster.nodes]
        metrics = {name for page in pages for name in re.findall(r"(?m)^# TYPE (\w+ \w+)", page)}
        return found | metrics | options(cluster.program)


def main():
    with ThreadPoolExecutor() as pool:
        old, new = pool.map(offers, [shutil.which("floodwall-0.5.0"), None])
    changelog = read(Path(__file__).parents[2] / "CHANGELOG.md")
    gone = sorted(it for it in old - new if not any(part in it and words in changelog for part, words in ANNOUNCED.items()))
    print(*sorted(old - new), sep="\n")
    return not gone, f"{len(gone)} of {len(old)} codes, fields, parameters, options and metrics are gone with no upgrade step: {gone}"


judge(main)
