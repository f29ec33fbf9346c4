"""A `Retry-After` that is a date is ignored.

Input: a webhook answers 429 with a date 30 s ahead (RFC 9110, section 10.2.3). With --control it gives "30".
Right: a failed call is repeated "no sooner than a `Retry-After` of up to 3,600 seconds asks" (docs/hooks.md).
"""

import email.utils

from edges_rig import *

own_network()
receiver = Receiver(lambda *_: (429, {"Retry-After": "30" if CONTROL else email.utils.formatdate(time.time() + 30, usegmt=True)}))
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", hooks=f'[[hook]]\nname = "noc"\nurl = "{receiver.url}"\n') as cluster:
    cluster.add("198.18.0.7")
    need(lambda: receiver.calls, 10, "the first call")
    time.sleep(10)
finish(len(receiver.calls) == 1, f"{len(receiver.calls)} calls in the first 10 s of a wait of 30")
