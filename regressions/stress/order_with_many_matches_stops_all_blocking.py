"""A responder orders a list of 10,000 attacking sources dropped at one host, in one request of 200 kB. A rule takes at most 32 matches.

Meanwhile another customer's host is flooded for four seconds, twice a second. With --restart, all controllers are then restarted, and
the floods that follow are judged. With --dry-run, the same list is only reviewed, at each controller in turn, as a client that gets no
answer would.

Right: the request is refused at once with a 4xx, and every flood is blocked within 3 s.
With --control the list has 33 sources.
"""

import sys
import time

from sizes_rig import (
    HEADER,
    OTHERS,
    Bystanders,
    Cluster,
    finish,
    is_control,
    private_network,
    sleep_until,
)

private_network()
order = {"target": "198.18.0.7", "matches": [f"udp src 11.{n >> 8}.{n & 255}.9" for n in range(33 if is_control() else 10_000)]}
with Cluster(HEADER + "acme,198.18.0.0/16,100k,10G,100G\n" + OTHERS) as cluster:
    controllers = cluster.role("controller")
    token = cluster.call("controller-0", "POST", "/tokens", {"name": "noc", "role": "responder"})[1]["token"]
    if "--restart" in sys.argv:
        cluster.call("controller-0", "POST", "/rules", order, token=token)
        while cluster.call("controller-0", "GET", "/rules")[0] != 200:
            time.sleep(1)
    floods = Bystanders(cluster, 25)
    sleep_until(floods.begin + 2)
    began = time.time()
    if "--restart" in sys.argv:
        for name in controllers:
            cluster.kill(name)
            cluster.start(name)
        cluster.wait_ready(300)
        is_refused, story = True, f"the controllers serve again after {time.time() - began:.1f} s"
    else:
        for name in controllers if "--dry-run" in sys.argv else controllers[:1]:
            code, answer = cluster.call(name, "POST", "/rules/review" if "--dry-run" in sys.argv else "/rules", order, token=token, timeout=8)
            if code:
                break
        is_refused, story = 400 <= code < 500, f"the order gets a {code} after {time.time() - began:.1f} s ({answer})"
    sleep_until(floods.end + 10)
    is_right, figures = floods.verdict()
    finish(is_right and is_refused, f"{figures}; {story}")
