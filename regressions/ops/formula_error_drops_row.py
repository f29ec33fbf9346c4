"""A row whose first cell is a spreadsheet's `#N/A` is taken for a comment, and its customer is dropped.

Input: a file whose first column is the prefix. It is saved again while one row's lookup gives `#N/A` (or `#REF!`), and reloaded.

Right (docs/configuration.md): only a line that starts with `# ` is a comment, and any other that could be a customer is read or
refused. So the file is refused, and bolt keeps its row and its rule. With --control the name is the first column.
"""

from ops_rig import CONTROL, Cluster, judge, say, write

ROWS = [("prefix", "customer"), ("198.18.0.0/16", "acme"), ("198.19.0.0/16", "bolt")]
TEXT = "".join(",".join(row[::-1] if CONTROL else row) + (",200k\r\n" if n else ",host_pps\r\n") for n, row in enumerate(ROWS))


def main():
    with Cluster(TEXT) as cluster:
        cluster.must("rules", "add", "198.19.0.7")
        write(cluster.dir + "/customers.csv", TEXT.replace("198.19.0.0/16", "#N/A"))
        say("check exits", cluster.cli("check").returncode)
        code = cluster.cli("reload").returncode
        return code != 0, f"reload exits {code}, and bolt has {len(cluster.get('/rules')['rules'])} of 1 rules"


judge(main)
