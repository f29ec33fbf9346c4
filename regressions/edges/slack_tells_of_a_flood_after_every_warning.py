"""Slack hears of a flood that is not blocked only after every waiting warning. It takes up to eight minutes.

Input: `warn_at` is 70%, and 4,000 rows each reach 75% of a limit once a minute, so their warnings are raised together. A flood then
begins on an alert-only row.
Right: when Slack is behind, the gravest page goes first, so that one comes within a few seconds.
With --control the hook is PagerDuty's.
"""

from links_rig import *
from load_rig import Traffic, record

VICTIM, ROWS = "198.19.0.7", [f"10.{n // 250}.{n % 250}" for n in range(4000)]
own_network()
receiver = Receiver()
customers = "customer,prefix,host_pps,alert_only\nbolt,198.19.0.0/24,100k,yes\n" + "".join(f"c{n},{row}.0/24,100k,\n" for n, row in enumerate(ROWS))
cluster = paging_cluster(customers, receiver) if CONTROL else Cluster(customers, hooks=f'[[hook]]\nname = "chat"\nformat = "slack"\nurl = "{receiver.url}"\n')
cluster.edit(lambda text: text.replace("[limits]", '[limits]\nwarn_at = "70%"', 1))
with cluster:
    traffic, bursts = Traffic(cluster, "198.19.0.100"), [record(row + ".7", samples=75) for row in ROWS]
    traffic.play("bursts", lambda tick: [bursts[tick % len(ROWS)]])
    need(lambda: len(cluster.api("/alerts")["alerts"]) >= 0.9 * len(ROWS) or time.sleep(2), 480, "the warnings")
    began = traffic.play("flood", [record(VICTIM)] * 5)
    told = need(lambda: next((at for at, _, body, _ in receiver.calls if VICTIM in json.dumps(body)), None), 200, "the flood's message")
    finish(told - began < 10, f"the message of a flood that is not blocked came {told - began:.0f} s after it began")
