"""One route whose change of owner needs `--allow-removal` keeps every other customer's new prefixes out.

Input: an operator's rule on a /23 inside acme's /20. Then acme hands that /23 to bolt, which announces it as two /24s. A third
customer announces a new prefix that has nothing to do with either, and bolt also takes over a /24 that has no rule.
Right: what needs `--allow-removal` holds up no new prefix, so the third customer gets its row and a flood on it is blocked.
With --control there is no rule.
"""

from feed_rig import *

own_network()
with Cluster(TWO_CUSTOMERS + "cato,*,200k,64500:3\nacme,198.18.0.0/20,,\n") as cluster:
    feed(cluster, neighbours(8))
    routes = {"198.18.0.0/20": ACME}
    router = Bird(cluster, 8, routes)
    need(router.is_up, 30, "the session")
    CONTROL or cluster.add("198.18.8.0/23", matches=["udp src-port 123"])
    sync = follow(cluster)
    router.announce(routes | {"198.18.8.0/24": BOLT, "198.18.9.0/24": BOLT, "198.18.12.0/24": BOLT, "198.19.7.0/24": "bgp_community.add((64500,3));"})
    has_row = wait_for(lambda: {"198.19.7.0/24", "198.18.12.0/24"} <= set(owners(cluster)), 60, every=0.5)
    if not CONTROL and "198.18.8.0/23" not in cluster.rules():
        finish(False, "the rule has ended")
    print(sync.log())
    is_stopped = is_blocked(cluster, "198.19.7.7")
    finish(has_row and is_stopped, f"the third customer's new prefix {'has a' if has_row else 'has after 60 s no'} row, and a flood "
                                   f"at three times its limit {'is' if is_stopped else 'is not'} blocked")
