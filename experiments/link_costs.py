#!/usr/bin/env python3
"""What 20,000 links cost a cluster: `link_costs.py PROGRAM PORT [links]`.

It plays 400 routers for 36 s, each with fifty links if asked, and prints each role's cores over the last 20 s.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

LOAD = ["--routers", "400", "--rate", "100000", "--floods", "0", "--seconds", "36"]
MEASURED = 20


def ticks(up: int, roles: dict[str, str]) -> Counter[str]:
    """By role, the clock ticks that the children of `up` have used."""
    used: Counter[str] = Counter()
    for children in Path(f"/proc/{up}/task").glob("*/children"):
        for child in children.read_text().split():
            name = Path(f"/proc/{child}/cmdline").read_text().strip("\0").split("\0")[-1]
            fields = Path(f"/proc/{child}/stat").read_text().rsplit(")", 1)[1].split()
            used[roles[name]] += int(fields[11]) + int(fields[12])
    return used


def add_links(settings: Path) -> None:
    links = ", ".join(f'{index} = {{ name = "l{index}", speed = "100G" }}' for index in range(1, 51))
    routers = "".join(
        f'\n[[exporters.router]]\naddress = "127.1.{nth >> 8}.{nth & 255}"\ninterfaces = {{ {links} }}\n'
        for nth in range(1, 401)
    )
    settings.write_text(settings.read_text().replace("\n[limits]", '\n[limits]\nlink_alert = "90%"') + routers)


def main() -> None:
    program, port = sys.argv[1:3]
    with tempfile.TemporaryDirectory() as folder:
        customers, cluster = f"{folder}/customers.csv", f"{folder}/cluster"
        subprocess.check_output([program, "sim", *LOAD, "--write-customers", customers])
        subprocess.check_output([program, "init", cluster, "--customers", customers, "--base-port", port])
        if "links" in sys.argv[3:]:
            add_links(Path(cluster, "floodwall.toml"))
        nodes = json.loads(subprocess.check_output([program, "nodes", cluster, "--json"]))
        roles = {node["name"]: node["role"] for node in nodes}
        with subprocess.Popen([program, "up", cluster], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
            try:
                assert up.stdout and any(b"ready" in line for line in up.stdout)
                with subprocess.Popen([program, "sim", cluster, *LOAD], stdout=subprocess.DEVNULL):
                    time.sleep(15)
                    before = ticks(up.pid, roles)
                    time.sleep(MEASURED)
                    used = ticks(up.pid, roles) - before
            finally:
                up.terminate()
    used["all"] = used.total()
    print({role: round(count / os.sysconf("SC_CLK_TCK") / MEASURED, 3) for role, count in sorted(used.items())})


if __name__ == "__main__":
    main()
