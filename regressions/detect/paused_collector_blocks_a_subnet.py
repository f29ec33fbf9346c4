"""The story of `flow_cache_host_floods_block_subnet`, in which the collector is paused for 1.7 s, from 0.3 s into the floods.

Right: a filter for each of the ten hosts, and none for the /24. The control has no pause.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--pause")
runpy.run_path(str(Path(__file__).with_name("flow_cache_host_floods_block_subnet.py")))
