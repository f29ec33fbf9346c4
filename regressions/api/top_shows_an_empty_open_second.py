"""Behind routers that export a few seconds late, `top` never shows a settled second, and so shows no traffic at all.

Input: acme gets a steady 80 kpps through a router whose records leave 5 s late, with their true times.
Right: "`top` shows the newest settled second", as the dashboard now does: it lists acme at 80 kpps.
With --control the router is prompt.
"""

from api_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,1M\n") as cluster:
        traffic = Traffic(cluster, "203.0.113.1", lag=0 if CONTROL else 5)
        traffic.play("steady", lambda tick: [record("198.18.0.7")] * (tick % 5 > 0))
        time.sleep(25)
        window = must(cluster, f"/windows/{int(time.time()) - 11}?by=customer")
        if window["status"] != "complete" or window["total"]["packets"] < 70_000:
            raise RuntimeError(f"no settled traffic: {window}")
        shown = []
        for _ in range(5):
            shown.append(fw(cluster, "top", "--once").stdout)
            time.sleep(0.7)
        listed = sum("acme" in text for text in shown)
        return listed == 5, f"{listed} of 5 runs of `top` list acme's 80 kpps; the last said {' / '.join(shown[-1].splitlines())!r}"


judged(main)
