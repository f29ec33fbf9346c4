"""Behind a flow cache, `attacks` dates a flood from its detection, and a search of its real time misses it.

Input: an IPFIX router with an active timeout of 30 s, and a flood of 10 s.
Right: the list names the onset, and `--to` finds the flood just if it began before then.
With --control the timeout is 1 s.
"""

from answers_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n") as cluster:
        onset = int(time.time()) + 12
        Cache(cluster, "198.18.0.200", 1 if CONTROL else 30).flow("198.18.0.7", 17, 500, onset, onset + 10)
        sleep_until(onset + 48)
        said = re.search(r"\d\d:\d\d:\d\d", fw(cluster, "attacks").stdout)[0]
        found = [len(as_json(fw(cluster, "attacks", "--from", onset - 10, "--to", onset + to, "--json"))["attacks"]) for to in (-5, 20)]
        near = [time.strftime("%T", time.gmtime(onset + offset)) for offset in range(-1, 4)]
        return found == [0, 1] and said in near, f"the flood began at {near[1]}; the list has {said}, and searches before and around it find {found}"


judged(main)
