"""An ambiguous limit is read a thousand times too low, with no refusal, and ordinary traffic is blocked.

Input: three customer files, each meaning 1,500 Mbit/s or 200,000 packets a second for acme's hosts:
 - tabs (Excel's "Unicode text") from a German sheet: `1.500 Mbps`, beside another row's `2,5 Gbps`;
 - semicolons with English numbers: `1,500 Mbps`, beside another row's `2.5 Gbps`;
 - typed by hand: `200,000` without quotes, in a row that leaves the last column, for notes, out.
Each is reloaded, and one host gets 50,000 packets and 40 Mbit a second.

Right: each file is read as meant or refused, so the host is never blocked.
With --control the numbers have no thousands separator.
"""

import time

import load_rig
from ops_rig import CONTROL, Cluster, judge, say, until, write

FILES = {
    "tabs": ("customer\tprefix\thost_bps\nacme\t198.18.0.0/24\t{} Mbps\nbolt\t198.19.0.0/16\t2,5 Gbps\n", "1.500", "198.18.0.7"),
    "semicolons": ("customer;prefix;host_bps\nacme;198.18.1.0/24;{} Mbps\nbolt;198.19.0.0/16;2.5 Gbps\n", "1,500", "198.18.1.7"),
    "typed": ("customer,prefix,host_pps,# notes\nacme,198.18.2.0/24,{}\nbolt,198.19.0.0/16,200k\n", "200,000", "198.18.2.7"),
}


def main():
    with Cluster() as cluster:
        traffic, blocked = load_rig.Traffic(cluster, "198.20.0.1"), []
        for name, (text, number, host) in FILES.items():
            write(cluster.dir + "/customers.csv", text.format(number.replace(".", "").replace(",", "") if CONTROL else number))
            done = cluster.cli("reload")
            say(name, "reload exits", done.returncode, done.stderr.strip())
            if done.returncode == 0:
                traffic.play(name, lambda tick: [load_rig.record(host)] * (tick % 2))
                if until(lambda: host + "/32" in cluster.filters(), 6):
                    blocked.append(name)
                traffic.end(name)
                time.sleep(0.1)
        return not blocked, f"innocent traffic is blocked under {len(blocked)} of 3 files {blocked}"


judge(main)
