"""A pulse that only a cut-off enforcer's counters show restarts the count of quiet seconds once that enforcer is back.

It is pulse_in_a_cut.py with --hidden.
"""

import runpy
import sys

sys.argv.append("--hidden")
runpy.run_module("pulse_in_a_cut")
