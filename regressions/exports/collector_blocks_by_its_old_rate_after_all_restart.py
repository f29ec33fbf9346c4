"""A collector that missed a change of rate blocks nobody, though it returns while the replicas and the other collector restart.

Input, what is right and --control: as cut_off_collector_blocks_by_its_old_rate with --all.
"""

import runpy
import sys

sys.argv.append("--all")
runpy.run_module("cut_off_collector_blocks_by_its_old_rate")
