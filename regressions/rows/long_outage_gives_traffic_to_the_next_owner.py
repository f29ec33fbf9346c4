"""A shard's three replicas are down for five and a half minutes, while the collector and the controllers run.

Seconds after the crash, alpha's 198.18.1.0/24 goes to beta, and gamma gives up 198.18.5.0/24. Just before the replicas return, another
customer's limit changes. Five rows each get ten records a second throughout. It takes up to eight minutes.

Right: the minute of the crash, which ended before those rows changed, is saved with each row's traffic under its owner of that time.
So beta's own token shows nothing of 198.18.1.0/24 in it.
With --control the last change, of the limit, is left out.
"""

import time

from rows_rig import (
    Cluster,
    Counted,
    broken,
    change,
    finish,
    is_control,
    private_network,
    rows,
    sleep_until,
    wait_for,
)

OWNERS = {"198.18.1.0/24": "alpha", "198.18.2.0/24": "alpha", "198.18.3.0/24": "beta", "198.18.4.0/24": "gamma", "198.18.5.0/24": "gamma"}

private_network()
with Cluster("customer,prefix,host_pps\nother,198.19.0.0/24,10M\n" + "".join(f"{name},{row},10M\n" for row, name in OWNERS.items())) as cluster:
    router, replicas = Counted(cluster, [row.replace("0/24", "7") for row in OWNERS]), cluster.role("aggregator")
    _, made = cluster.call("controller-0", "POST", "/tokens", {"name": "portal", "role": "viewer", "customer": "beta"})
    minute = (int(time.time()) + 8) // 60 * 60 + 60
    sleep_until(minute + 52)
    cluster.kill(*replicas)
    sleep_until(minute + 54.1)
    starts = {change(cluster, "DELETE", "alpha", "198.18.1.0/24"), change(cluster, "PUT", "beta", "198.18.1.0/24", {"host_pps": "10M"}),
              change(cluster, "DELETE", "gamma", "198.18.5.0/24")}
    if min(starts) < minute + 60:
        broken("the rows changed within the minute")
    sleep_until(-(-max(starts) // 60) * 60 + 301)
    if not is_control():
        change(cluster, "PUT", "other", "198.19.0.0/24", {"host_pps": "20M"})
    time.sleep(3)
    for name in replicas:
        cluster.start(name)
    if not wait_for(lambda: (cluster.get(f"/minutes/{minute}") or {}).get("saved"), 100, 1):
        broken("the minute was not saved")
    saved, truth = cluster.get(f"/minutes/{minute}?by=customer"), dict.fromkeys(OWNERS.values(), 0)
    for row, name in OWNERS.items():
        truth[name] += router.total(range(minute, minute + 60), row)
    code, own = cluster.call("controller-0", "GET", f"/minutes/{minute}?by=prefix", token=made["token"])
    shown = sorted(rows(own)) if code == 200 else []
    finish(rows(saved) == truth and "198.18.1.0/24" not in shown,
           f"the saved minute is {saved['status']} and has {rows(saved)}; the router sent {truth}; beta's token shows {shown}")
