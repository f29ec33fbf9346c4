"""After a restore, the numbers of plans that changed only notes are used again, though every other node kept its folder.

Input: a controller is backed up. Two reloads change only a note. A client downloads that plan. All nodes stop, the controllers are
restored by docs/backup.md, and the others keep their folders. Customers are added. The client posts its download with its `based_on`.
Right (docs/backup.md): the post gets 409, and the new customers stay.
With --control the two reloads change a limit.
"""
from ops_rig import *


def main():
    with Cluster("customer,prefix,host_pps,note\nacme,198.18.0.0/16,200k,a\n", hosts=machines()) as c:
        controllers, csv = c.role("controller"), c.dir + "/customers.csv"
        c.back_up_folder()
        c.back_up("controller-0")
        for n in (1, 2):
            write(csv, f"customer,prefix,host_pps,note\nacme,198.18.0.0/16,{200 + n * CONTROL}k,ticket {n}\n")
            c.must("reload")
        time.sleep(5)
        stale = c.get("/plans/current")
        c.stop_all()
        shutil.rmtree(c.dir)
        c.restore_folder()
        c.wipe(*controllers)
        c.restore("controller-0")
        c.declare_restore()
        c.start(*c.nodes)
        c.wait_ready()
        time.sleep(12)
        say("downloaded", stale["version"], "restored", c.get("/plans/current")["version"])
        for n in (1, 2):
            write(csv, read(csv) + f"new{n},198.19.{n}.0/24,200k,\n")
            say(c.must("reload").strip())
        code, _ = c.api("/reload", {"customers": stale["customers"], "based_on": stale["version"]})
        time.sleep(10)
        owner = c.api("/lookup/198.19.1.1")[0]
        return code == 409 and owner == 200, f"the post based on the abandoned plan {stale['version']} got {code}; looking up a new customer gives {owner}"


judge(main)
