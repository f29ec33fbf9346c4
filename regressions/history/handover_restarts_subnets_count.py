"""A handover between two collectors does not restart a /24's count of quiet seconds.

Input, what is right and --control: as inner_traffic_restarts_subnets_count with --dual.
"""

import runpy
import sys

sys.argv.append("--dual")
runpy.run_module("inner_traffic_restarts_subnets_count")
