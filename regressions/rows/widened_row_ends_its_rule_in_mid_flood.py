"""acme's rows have only a limit for the whole prefix. Its /25 is blocked at five times that. The /25's row is removed, so that
acme's /22 around it holds, with the same limit. The flood goes on.

Right: the flood is filtered throughout, and no rule ends for being quiet. With --control the row stays."""

import time

from carpet_rig import CONTROL, judge, until

CUSTOMERS = "customer,prefix,prefix_pps\nacme,198.18.4.0/22,200k\nacme,198.18.5.0/25,200k\n"


def steps(cluster):
    cluster.router.flows["usual"] = ("198.18.4.0/22", 50e3, 6, 443, 900)
    time.sleep(8)
    cluster.router.flows["carpet"] = ("198.18.5.0/25", 1e6, 17, 123, 468)
    until("the block", lambda: cluster.filtered("198.18.5.10"))
    time.sleep(3)
    if not CONTROL:
        cluster.run("customer", "remove", "acme", "198.18.5.0/25")
    seconds = cluster.open_during("198.18.5.10", lambda: time.sleep(72))
    history = cluster.run("rules", "history")
    print(history)
    is_quiet = "stayed under the limit" in history
    return not is_quiet and seconds == 0, f"{'a' if is_quiet else 'no'} rule ended as quiet at five times the limit, and the flood passed for {seconds:.1f} s"


judge(CUSTOMERS, steps)
