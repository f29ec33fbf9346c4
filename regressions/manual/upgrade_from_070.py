"""An operator upgrades from 0.7.0 by the changelog's steps, under floods, and later restores the backup that those asked for.

Right: every step works, nothing that was stored is lost, both edges keep their filters throughout, and new floods get matches.
"""

import shutil

from manual_rig import upgrade
from ops_rig import judge

judge(lambda: upgrade(shutil.which("floodwall-0.7.0")))
