"""Behind softflowd, even traffic at 0.85 times a limit is blocked as it begins, if it is in many thin flows.

Input: softflowd's NetFlow v9 with the manual's timeouts, unsampled. Two hosts begin to get 4,000 real packets a second each, evenly
paced, from 2,400 lasting flows. That is 0.75 times the limit of one, and 0.85 times that of the other. There is no fault.
Right: neither is blocked in 30 s. The script checks its own pace. It is wrong in only some runs.
With --control the same packets are in five flows.
"""

import os
import random
import signal
import socket
import subprocess
import time

import rig
from connectors_rig import Cluster
from edges_rig import CONTROL, own_network, sh
from probes_rig import udp

PPS = 4000
LOADS = {"198.18.0.7": 0.75, "198.18.1.7": 0.85}
own_network()
flows = [[rig.ethernet(udp(host, 2000 + number)[0]) for number in range(5 if CONTROL else 2400)] for host in LOADS]
rows = "".join(f"acme,{host},{int(PPS / load) + 1}\n" for host, load in LOADS.items())
with Cluster("customer,prefix,host_pps\n" + rows, hooks='[[exporters.router]]\naddress = "127.0.0.1"\nsampling_rate = 1\n') as cluster:
    for command in ("add va type veth peer name vb", "set va up", "set vb up"):
        sh("ip", "link", *command.split())
    to = cluster.nodes["collector-0"]["flows"]
    line = f"softflowd -d -p {cluster.root}/pid -c none -i vb -n {to} -v 9 -s 1 -B 16000000 -t maxlife=1 -t expint=1"
    probe = subprocess.Popen(line.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    probe.stop = lambda: os.killpg(probe.pid, signal.SIGKILL)
    cluster.others.append(probe)
    time.sleep(2)
    link, sent = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), []
    link.bind(("va", 0))
    for _ in rig.ticks(30, 0.01):
        for frames in flows:
            for frame in random.choices(frames, k=PPS // 100):
                link.send(frame)
        sent.append(time.time())
    rules = cluster.rules()
    windows = [cluster.api(f"/windows/{int(sent[-1]) - ago}/counts", {"targets": list(LOADS)}) for ago in range(25, 5, -1)]
    print([(it["status"][0], it["rows"][0]["packets"], it["precision_ms"]) for it in windows], cluster.run("status", "--exporters"), sep="\n")
said = []
for target, rule in rules.items():
    at, load = rule["detected_at"] / 1000, LOADS[target[:-3]]
    near = [moment for moment in sent if at - 8 < moment < at]
    truth = max(sum(start <= moment < start + 1 for moment in near) for start in near) / 100 * load
    if truth < 0.9:
        said.append(f"the host at {load} times was blocked after {at - sent[0]:.0f} s as {rule['measured_load']:.2f} times, "
                    f"though no second's span had over {truth:.2f}")
if rules and not said:
    rig.broken("this machine held the traffic up, so it was not steady")
rig.finish(not said, "; ".join(said) or "nothing was blocked")
