"""`suggest` learns from trusted sources, which count towards no limit, and raises a row's limit so that a flood passes.

Input: host_pps 200k. For three minutes a trusted source sends 1 Mpps to one host, and all else is 2 kpps a host.
Right: host_pps stays at 200k, and the flood is blocked.
With --control the trusted source is silent.
"""

from answers_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,200k\n", settings={"trusted": '["192.0.2.9/32"]'}) as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 8
        if not CONTROL:
            traffic.play("trusted", pace(["198.18.0.7"], "tcp", 1000, onset, 2**32, source=0xC0000209))
        sleep_until((onset + 185) // 60 * 60 + 12)
        done = fw(cluster, "suggest", "--from", "10m", "--write")
        print(read(cluster.dir + "/customers.csv"))
        fw(cluster, "reload")
        traffic.play("flood", pace(["198.18.0.8"], "udp", 1500, time.time() + 3, 2**32))
        time.sleep(10)
        rules = blocked(cluster)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return bool(rules), f"under the suggested limits, 1.5 Mpps to another host get the rules {rules}"


judged(main)
