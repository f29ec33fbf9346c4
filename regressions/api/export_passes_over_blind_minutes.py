"""`export` says that it exported a minute in which nothing was counted, so that it reads as an idle one.

Input: no router sends, and the collector is down for the end of a minute. That minute is exported for the carrier, and by host for
a name that is no customer's.
With --control a router sends, and the name is a customer's.

Right: a minute with no line does not count as exported, and the output says why.
"""

import signal

from answers_rig import *


def main():
    with Cluster("customer,prefix\nacme,198.18.0.0/16\n") as cluster:
        if CONTROL:
            Traffic(cluster, "198.18.200.1")
        minute = (int(time.time()) + 15) // 60 * 60
        sleep_until(minute + 55)
        cluster.signal("collector-0", signal.SIGKILL)
        sleep_until(minute + 62)
        cluster.start("collector-0")
        wait_saved(cluster, minute)
        blind, misspelt = (fw(cluster, "export", "--from", minute, "--to", minute + 60, *more).stderr
                           for more in ([], ["--by", "host", "--customer", "acme" if CONTROL else "acne"]))
        has_lines = ["1 of 1" in said for said in (blind, misspelt)]
        return all(has_lines) if CONTROL else not any(has_lines) and "partial" in blind and "customer" in misspelt, repr(blind + misspelt)


judged(main)
