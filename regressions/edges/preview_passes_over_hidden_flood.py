"""Behind an edge that hides its drops, `preview` says nothing of a flood whose size its record leaves open.

Input: the flood of figures_rig, which comes to 260 kpps with the service, and a proposed host_pps of 240k. With --control the edge
exports its drops.
Right: the preview has a line for the row, which says that it would be blocked or that it cannot tell.
"""

from figures_rig import *

with Siege(exports=CONTROL, posts=False) as siege:
    siege.play()
    with open(siege.root + "/proposed.csv", "w") as out:
        out.write(HEAD + "acme,198.18.0.0/24,240k,100G\n")
    minute = f"/api/v1/minutes/{(siege.onset + SECONDS) // 60 * 60}"
    if not wait_for(lambda: (reply := siege.ask("controller-0", minute))[0] == 200 and reply[1]["saved"], 90, 1):
        broken("the flood's minute was not saved")
    said = siege.run("preview", "--from", "10m", "--customers", out.name)
if "Now:" not in said:
    broken("no preview: " + said)
finish("acme" in said, " ".join(said.split()))
