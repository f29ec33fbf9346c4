"""The story of `impossible_records_blackhole_a_host`, judged by its records too.

Right: no peak's lower end is over 1.05 times the flood.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--peaks")
runpy.run_path(str(Path(__file__).with_name("impossible_records_blackhole_a_host.py")))
