"""A reload accepts a `community` cell that the sync cannot read, and no customer's prefixes are followed from then on.

Input: bolt's `community` becomes `64500:2, 64500:3`, with a comma as the column `communities` allows, and the file is reloaded.
Then acme announces a new prefix.
Right: the cell is read, or the reload refuses it, or it costs only bolt. In any case acme's new prefix gets its row.
With --control the cell has only a space between them.
"""

from feed_rig import *

own_network()
with Cluster(TWO_CUSTOMERS + "acme,198.18.0.0/24,,\n") as cluster:
    feed(cluster, neighbours(8))
    router = Bird(cluster, 8, routes := {"198.18.0.0/24": ACME})
    need(router.is_up, 30, "the session")
    cluster.edit(lambda text: text.replace("64500:2", "64500:2 64500:3" if CONTROL else '"64500:2, 64500:3"'), "customers.csv")
    judge_new_prefix(cluster, router, routes, cluster.run("reload"))
