"""The story of `ipv6_with_overlong_options_passes`, in a row whose rules let 80 of those packets a second through.

Right: less than the limit passes.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--limit")
runpy.run_path(str(Path(__file__).with_name("ipv6_with_overlong_options_passes.py")))
