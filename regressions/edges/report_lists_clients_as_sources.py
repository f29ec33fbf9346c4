"""Behind an edge that does not export its drops, an attack's sources are the victim's own clients, whom the filter spares.

Input: the flood of figures_rig, behind an edge that posts its drops. With --control the edge also exports them.
Right: the source networks, which the customer's report prints, hold some of the flood's if they hold any.
"""

from figures_rig import *

with Siege(exports=CONTROL, posts=True) as siege:
    sources = [share["key"] for share in siege.play()["source_networks"]]
clients = sum(source.startswith(CLIENTS) for source in sources)
finish(not sources or clients < len(sources), f"{clients} of the {len(sources)} source networks are the clients'")
