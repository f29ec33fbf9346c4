"""An outdated download passes, and removes a later customer, if a spreadsheet has moved its first line.

Input: the customer file is downloaded at plan 1. A customer is added by editing the folder and reloading, and gets a rule. In a spreadsheet the
download gets a column of notes at the left. It is saved into the folder, and reloaded.

Right: the reload is refused. With --control the notes are at the right.
"""

from ops_rig import CONTROL, CUSTOMERS, Cluster, NotJudged, judge, say, write

LINES = ["# Based on plan 1", *CUSTOMERS.splitlines()]
NOTES = ["", "notes", "call first"]


def main():
    with Cluster() as cluster:
        write(cluster.dir + "/customers.csv", CUSTOMERS + "bolt,198.19.0.0/16,100k,2G\n")
        cluster.must("reload")
        cluster.must("rules", "add", "198.19.0.7")
        lines = [f"{line},{note}" if CONTROL else f"{note},{line}" for line, note in zip(LINES, NOTES)]
        write(cluster.dir + "/customers.csv", "\r\n".join(lines) + "\r\n")
        done = cluster.cli("reload")
        say(done.stdout, done.stderr)
        if done.returncode and "downloaded from plan 1" not in done.stderr:
            raise NotJudged(f"the reload failed for another reason: {done.stderr.strip()}")
        rules = [rule["target"] for rule in cluster.get("/rules")["rules"]]
        return bool(done.returncode), f"the reload exits {done.returncode}, and the rules are {rules}"


judge(main)
