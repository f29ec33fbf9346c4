"""Behind a flow cache, an order for a link takes too few rows and says that the link is relieved, or is refused.

Input: a link at 150%, whose router has a declared timeout of 30 s. Ten rows each get 900 Mbit/s of NTP in long flows that began
together, beside 6 Gbit/s of other traffic. An admin orders `udp src-port 123` for the link, a second after those flows were exported.
A dry run comes 8 s earlier.
Right: both name seven rows or a few more, and the filters leave the link under 90%.
With --control the router exports those flows every second.
"""

from links_rig import *

TIMEOUT = 1 if CONTROL else 30
with link_cluster(wide_rows((f"c{n}", f"198.19.{n}.0/24") for n in range(11)), routers=LINK + f"active_timeout_s = {TIMEOUT}\n") as cluster:
    router = Cache(cluster, TIMEOUT)
    router.streams = {"usual": ("198.19.10.7", 6000, {})}
    time.sleep(6)
    router.long = {n: (f"198.19.{n}.7", 900, NTP) for n in range(10)}
    time.sleep(22 if CONTROL else 53)
    needs_warning(cluster)
    print("the dry run:", *link_order(cluster, "udp src-port 123", dry_run=True))
    last = router.exported_at
    need(lambda: router.exported_at > last, 40, "the next export")
    time.sleep(1)
    judge_relief(cluster, [*router.streams.values(), *router.long.values()], *link_order(cluster, "udp src-port 123"))
