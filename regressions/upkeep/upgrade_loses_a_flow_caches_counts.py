"""Behind a flow cache, an upgrade saves the minute before it too early, and so without the flows that are still in the cache.

Input: an IPFIX router has an active timeout of 60 s, and 600 long flows that give one host a steady 150 kpps, under its limit. No
node fails. Another build is installed, and `upgrade` is run at the start of a minute.
Right: no count is lost, so the minute before the upgrade is saved with its 9,000,000 packets.
With --control there is no upgrade. It takes up to four minutes.
"""

import threading
import types

import rig
from machines_rig import *

TIMEOUT, HOST = 60, "198.18.1.1"


def export():
    """Ten flows time out in each second. The router also has some short flows."""
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    router, to = rig.Templated(10, "127.1.0.1"), types.SimpleNamespace(flows=(host, int(port)))
    for number, _ in rig.ticks(900, 0.1):
        flows = [router.flow(HOST, 15, start=time.time() - TIMEOUT, more={7: 1024 + number % 600}), router.flow("198.18.200.1", 1, more={7: 1024 + number})]
        router.send(to, router.datagram(router.template(), router.rate(1000), router.data(flows)))


with Machines() as cluster:
    minute = (int(time.time()) + 10) // 60 * 60 + 60
    threading.Thread(target=export, daemon=True).start()
    time.sleep(minute + 60 - time.time())
    if not CONTROL:
        cluster.install()
        say(cluster.must("upgrade"))
    read_minute = lambda: cluster.api(f"/minutes/{minute}?by=host")
    need(lambda: read_minute().get("saved"), 100, "the saved minute")
    after = time.time() - minute - 60
    time.sleep(10)
    saved = read_minute()
    packets = sum(row["packets"] for row in saved["rows"] if row["key"].split("/")[0] == HOST)
    finish(packets > 8_950_000, f"the minute was saved {after:.0f} s after its end, with {packets:,} of 9,000,000 packets, as {saved['status']}"
                                + " and superseded" * saved["superseded"])
