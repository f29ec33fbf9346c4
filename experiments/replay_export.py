"""Replays what play_past_exporters.py captured, at its own pace: replay_export.py FLOODWALL OUT SECONDS

It prints how long after its start each flood was blocked, any other block, and each window's status. It suits a run with no entry.
"""

import json
import os
import socket
import struct
import sys
import time

sys.dont_write_bytecode = True
sys.path[:0] = [os.path.dirname(os.path.abspath(__file__)) + "/../regressions/" + name for name in ("rigs", "edges")]
import edges_rig
import load_rig

out, seconds = sys.argv[2], int(sys.argv[3])
with open(out + ".json") as file:
    run = json.load(file)
edges_rig.own_network()
customers = f"customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,{run['limit']},2G\nacme,2001:db8:100::/40,{run['limit']},2G\n"
with load_rig.Cluster(customers) as cluster, open(out + ".pcap", "rb") as file, socket.socket(type=socket.SOCK_DGRAM) as sock:
    address, port = cluster.nodes["collector-0"]["flows"].split(":")
    began, edge, worst = int(time.time()) + 4, load_rig.EdgeWatcher(cluster, every=0.1), 0
    file.read(24)
    while len(head := file.read(16)) == 16:
        whole, micros, size, _ = struct.unpack("<4I", head)
        if (at := whole - run["began"] + micros / 1e6) > seconds:
            break
        time.sleep(max(0, began + at - time.time()))
        sock.sendto(file.read(size)[42:], (address, int(port)))
        worst = max(worst, time.time() - began - at)
    windows = [cluster.ask("controller-0", f"/api/v1/windows/{began + second}?by=protocol") for second in range(seconds - 5)]
    edge.is_over = True
blocked = {target.removesuffix("/32").removesuffix("/128"): edge.first(target) - began for target in edge.changes}
floods = {host: start for role, host, *_, start, _ in run["streams"] if role == "flood" and start < seconds - 5}
print(f"at most {worst * 1000:.0f} ms late; others blocked:", sorted(blocked.keys() - {stream[1] for stream in run["streams"] if stream[0] == "flood"}))
print({round(start): round(blocked[host] - start, 1) if host in blocked else None for host, start in floods.items()})
print("".join(window["status"][0] if code == 200 else "-" for code, window in windows))
