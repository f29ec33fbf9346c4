"""`preview` of the files in force names blocks that do not happen, and leaves out one that did, with no warning.

Input: steady traffic, far from every limit, for a saved minute. Each row has host_pps 100k and subnet_pps 300k.
- outer has a /24 with 10 kpps. Another customer's /25 inside it has 800 kpps, within its own limits.
- trust has 500 kpps from a trusted source.
- never has 500 kpps to a never-block address.
- both has a /22, with a flood on one address and a carpet on another /24.
Right: the blocks of the preview, past and present, are the cluster's own rules.
With --control there is only the carpet.
"""

from answers_rig import *

ROWS = "customer,prefix,host_pps,subnet_pps\ninner,198.18.0.128/25,1M,5M\n" + "".join(
    f"{name},198.18.{net},100k,300k\n" for name, net in {"outer": "0.0/24", "trust": "1.0/24", "never": "2.0/24", "both": "8.0/22"}.items())


def main():
    with Cluster(ROWS, settings={"trusted": '["192.0.2.9/32"]', "never_block": '["198.18.2.7/32"]'}) as cluster:
        traffic, onset = Traffic(cluster, "203.0.113.1"), int(time.time()) + 8
        play = lambda hosts, samples, **rest: traffic.play(hosts[0], pace(hosts, "tcp", samples, onset, 2**32, **rest))
        play([f"198.18.9.{130 + n}" for n in range(20)], 40)
        if not CONTROL:
            play([f"198.18.0.{130 + n}" for n in range(20)], 40)
            play(["198.18.0.5"], 10)
            play(["198.18.1.7"], 500, source=0xC0000209)
            play(["198.18.2.7", "198.18.8.7"], 500)
        sleep_until((onset + 70) // 60 * 60 + 12)
        print(fw(cluster, "preview", "--from", "10m").stdout)
        preview = must(cluster, f"/preview?from={onset - 600}", {})
        real = {(rule["customer"], rule["level"]) for rule in must(cluster, "/rules")["rules"]}
        said = {when: {(it["customer"], it["level"]) for it in preview[when]["findings"] if not it["alert"]} for when in ("past", "now")}
        return all(blocks == real for blocks in said.values()), "; ".join(
            f"{when}: false {sorted(blocks - real)}, missed {sorted(real - blocks)}" for when, blocks in said.items()) + f"; warnings {preview['warnings']}"


judged(main)
