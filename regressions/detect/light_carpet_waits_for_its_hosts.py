"""A carpet whose hosts are far under their limits must be detected within a second.

Input: one steady, prompt router at 1 in 4,096, and no fault. A /24 has a limit of 1M (worth 244), and its hosts 200k and a
`syn_pps` of 20k. Three such /24s get an even SYN carpet at 2.05 times their limit. Each host has 8k: 0.4 of `syn_pps`.
Right: each carpet is detected within 1 s of its onset.
With --control, there is no `syn_pps`.
"""

import time

import detect_rig as rig

with rig.cluster(f"customer,prefix,host_pps,syn_pps,subnet_pps\nacme,198.18.0.0/16,200k,{'' if rig.CONTROL else '20k'},1M\n") as cluster:
    router = rig.Router(cluster, rate=4096)
    network, began = rig.Network(router), {}
    network.settle()
    for n in range(3):
        began[f"198.18.{n}.0/24"] = network.play(router, rig.hosts(f"198.18.{n}.1", 254), "syn", 2_050_000, seconds=3).start
        time.sleep(0.7)
    time.sleep(3)
    network.require_steady()
    rules = {rule["target"]: rule for rule in cluster.ask("controller-0", "/api/v1/rules")[1]["rules"]}
    set(rules) == set(began) or rig.finish(False, f"the rules are {sorted(rules)}")
    took = [round(rules[target]["detected_at"] / 1000 - at, 2) for target, at in began.items()]
    rig.finish(max(took) <= 1, f"the carpets were detected after {took} s")
