"""`restarted_replicas_forget_half_of_a_flood.py`, with a shard added in place of the restarts.

Right: every flood is blocked, also those on the customers' totals that the new shard takes over. `--control` adds no shard.
"""

import runpy
import sys

sys.argv.append("--shard")
runpy.run_module("restarted_replicas_forget_half_of_a_flood")
