"""Ten seconds after an upgrade, a link of 1 Gbit/s begins to carry 3 Gbit/s. Its router is a NetFlow v5 cache with a timeout of ten seconds.

Right: the link has a warning within ten seconds and the timeout, with five seconds to spare. The control makes no upgrade.
"""

import os
import shutil
import socket
import struct
import subprocess
import threading
import time

from history_rig import (
    Cluster,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)
from load_rig import RATE

onset = float("inf")


def export(address):
    """Each of 500 flows is exported every ten seconds, with what it has carried since."""
    path, boot, due = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time() - 9000, time.time()
    path.bind(("127.1.0.1", 0))
    for number in range(10**9):
        sleep_until(due := max(due + 0.02, time.time() - 0.03))
        now = time.time()
        lasted = min(10, now - onset) if now > onset + 2 else 10
        up, samples = int((now - boot) * 1000), round(lasted / 2) if now > onset + 2 else 1
        flow = struct.pack("!IIIHHIIIIHHBBBB8x", 0xCB000000 + number % 500, 0xC0000207, 0, 1, 2, samples, samples * (1500 if now > onset + 2 else 100), up - int(1000 * lasted), up, 4000, 443, 0, 16, 6, 0)
        path.sendto(struct.pack("!HHIIIIHH", 5, 1, up, int(now), int(now % 1 * 1e9), number, 0, RATE) + flow, address)


private_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,100M,1G\n")
original, cluster.binary = cluster.binary, cluster.root + "/floodwall"
os.symlink(original, cluster.binary)
with open(cluster.dir + "/floodwall.toml", "r+") as file:
    text = file.read().replace("\n[limits]", '\n[limits]\nlink_alert = "90%"', 1)
    file.seek(0)
    file.write(text + '\n[[exporters.router]]\naddress = "127.1.0.1"\nactive_timeout_s = 10\ninterfaces = { 1 = { name = "core", speed = "1G" } }\n')
with cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    threading.Thread(target=export, args=((host, int(port)),), daemon=True).start()
    time.sleep(130)  # the windows around a first start are refused too
    if not is_control():
        os.rename(shutil.copy(original, cluster.binary + ".new"), cluster.binary)
        subprocess.run([cluster.binary, "upgrade", cluster.dir]).returncode and broken("the upgrade failed")
    time.sleep(10)
    is_warned = lambda: any(it["kind"] == "link" for it in (cluster.get("/alerts") or {"alerts": []})["alerts"])
    is_warned() and broken("the link had a warning before it was full")
    onset = time.time()
    wait_for(is_warned, 150, 0.3)
    window = cluster.get(f"/windows/{int(onset) + 6}?by=interface")
    finish(time.time() - onset < 25, f"the warning {'came after' if is_warned() else 'had not come after'} {time.time() - onset:.0f} s; a window had a load of {window and window['rows'][0]['load']}")
