"""FloodwallRuleBudgetLow does not fire while floods fill the budget, share covers and go unblocked.

Input: `budget = 20`. Thirty addresses of thirty customers are flooded at 3 times their limit, so the budget is spent
and twelve floods get only an alert. The rule's expression is read from monitoring/alerts.yml (looked for above the
program, then above the current folder) and is evaluated by Prometheus, which scrapes the controllers.
Right: the expression is true. The runbook says that this alert means "neighbouring floods will soon share wider rules",
so it must fire no later than when they do.
With --control the floods are at 12 times their limit, and so may take the budget's last tenth.
"""

import re
import shutil
import socket
import urllib.parse
import urllib.request

from api_rig import *

SHIPPED = "max(floodwall_controller_rules / floodwall_controller_rule_budget) > 0.9"


def expression():
    for folder in (os.path.abspath(sys.argv[1]), os.path.abspath("x")):
        while folder != (folder := os.path.dirname(folder)):
            if os.path.exists(path := os.path.join(folder, "monitoring", "alerts.yml")):
                found = re.search(r"alert: FloodwallRuleBudgetLow\s+expr: (?:>-)?(.*?)\n\s+(?:for|labels):", read(path), re.DOTALL)
                return " ".join(found[1].split())
    print("monitoring/alerts.yml was not found, so the rule of 0.4.0 is used")
    return SHIPPED


def main():
    if not shutil.which("prometheus"):
        raise RuntimeError("prometheus is not installed")
    rule = expression()
    customers = "customer,prefix,host_pps\n" + "".join(f"c{n},198.18.{n}.0/24,{25 if CONTROL else 100}k\n" for n in range(30))
    with Cluster(customers, settings={"budget": 20}) as cluster:
        write(cluster.root + "/targets.json", fw(cluster, "nodes", "--prometheus").stdout)
        write(cluster.root + "/prometheus.yml", "scrape_configs:\n  - job_name: floodwall\n    scrape_interval: 1s\n"
              f"    file_sd_configs: [{{files: ['{cluster.root}/targets.json']}}]\n")
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            address = "127.0.0.1:%d" % probe.getsockname()[1]  # noqa: UP031
        cluster.processes["prometheus"] = subprocess.Popen(
            ["prometheus", f"--config.file={cluster.root}/prometheus.yml", f"--storage.tsdb.path={cluster.root}/tsdb",
             f"--web.listen-address={address}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        traffic = Traffic(cluster, "198.18.0.100")
        time.sleep(6)
        traffic.play("floods", [record(f"198.18.{n}.7", samples=3) for n in range(30)])
        time.sleep(20)

        def query(text):
            url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": text})
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5) as answer:
                return json.load(answer)["data"]["result"]

        rules, alerts = len(blocked(cluster)), must(cluster, "/alerts")["alerts"]
        if not alerts or not query("floodwall_controller_rule_budget"):
            raise RuntimeError("the budget was not spent, or nothing was scraped")
        fires = bool(query(rule))
        return fires, f"{rules} rules of 20, and {len(alerts)} floods unblocked ({alerts[0]['reason']}); `{rule}` is {fires}"


judged(main)
