"""A customer file from the dashboard is not refused by `reload`, though its first line names an older plan.

Input: A downloads plan 1's customer file from the dashboard (the text of /plans/1 under the line `# Based on plan 1`, as
web/views/settings/shared.js writes it). Meanwhile B adds the customer bolt with `customer set`, and blocks one of its
addresses. A edits the download, saves it as DIR/customers.csv, and reloads.

Right (docs/changes.md): the file "is refused once another [plan] is in force", so bolt and its rule stay.
With --control A downloads after B's change.
"""

import time

from ops_rig import CONTROL, Cluster, judge, say, write


def main():
    with Cluster() as cluster:
        def download():
            plan = cluster.get("/plans/current")
            return f"# Based on plan {plan['version']}\n{plan['customers']}"

        text = download()
        cluster.must("customer", "set", "bolt", "198.19.0.0/16", "host_pps=200k")
        cluster.must("rules", "add", "198.19.0.7")
        if CONTROL:
            text = download()
        write(cluster.dir + "/customers.csv", text.replace("2G", "5G"))
        done = cluster.cli("reload")
        say(f"{text.splitlines()[0]!r}: reload exits", done.returncode, done.stdout, done.stderr)
        time.sleep(2)
        code, rules = cluster.api("/lookup/198.19.0.7")[0], cluster.get("/rules")["rules"]
        return code == 200 and len(rules) == 1, f"looking bolt's address up gives {code}, and it has {len(rules)} of 1 rules"


judge(main)
