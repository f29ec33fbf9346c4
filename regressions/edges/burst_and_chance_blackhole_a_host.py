"""The story of `chance_blackholes_a_host`, in which the floods at 0.9 times the size rise to 5 times it for half a second.

Right: no host is blackholed.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--burst")
runpy.run_path(str(Path(__file__).with_name("chance_blackholes_a_host.py")))
