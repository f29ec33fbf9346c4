"""A customer's token reads the former owner's traffic in the description of an `unusual` warning. It takes up to eight minutes.

Input: bolt's row gets 2 Gbit/s from 203.0.113.77, port 11211. That stops, and the row then goes to acme, whose own traffic to it
raises acme's `unusual` warning. acme's token opens that warning, as the dashboard does.
Right: it shows nothing of that source or port, just as `describe` does not.
With --control bolt's traffic stops 90 s earlier.
"""

from links_rig import *

ROW, LIMITS = "198.19.5.0/24", {"host_pps": "2M", "host_bps": "20G", "subnet_pps": "5M", "subnet_bps": "50G", "prefix_pps": "10M", "prefix_bps": "100G"}
own_network()
cluster = Cluster(wide_rows([("acme", "198.18.0.0/24"), ("bolt", "198.19.0.0/24"), ("bolt", ROW)]))
cluster.edit(lambda text: text.replace("[limits]", '[limits]\nunusual = "3x"', 1))
with cluster:
    router, token = Exporter(cluster), named_token(cluster, "portal", "--customer", "acme")
    router.streams = {"acme": ("198.18.0.7", 200, {}), "bolt": ("198.19.5.7", 2000, {8: "203.0.113.77", 7: 11211})}
    moved_at = (time.time() + 10) // 60 * 60 + 6 * 60 + 20
    time.sleep(moved_at - 90 * CONTROL - time.time())
    del router.streams["bolt"]
    time.sleep(max(0, moved_at - time.time()))
    request(cluster, "DELETE", "/customers/bolt/rows/" + ROW)
    code, change = request(cluster, "PUT", "/customers/acme/rows/" + ROW, LIMITS)
    code == 200 or broken(f"the change was refused: {change}")
    time.sleep(change["from"] + 1 - time.time())
    router.streams["new"] = ("198.19.5.8", 2000, {})
    alert = need(lambda: request(cluster, "GET", "/alerts", token=token)[1].get("alerts"), 130, "acme's warning")[0]
    time.sleep(3)
    stream = http.client.HTTPConnection(*cluster.address("controller-0"), timeout=10)
    stream.request("GET", f"/api/v1/live?topics=rule&id={alert['id']}", headers={"Authorization": "Bearer " + token})
    shown = next(json.loads(line[6:])["value"] for line in stream.getresponse() if b'"timeline"' in line)
    shown["described"] or broken("the warning has no description")
    seen = [f"{it['key']} at {it['packets'] // 1000} kpps" for it in shown["source_networks"] + shown["source_ports"] if it["key"].startswith(("203.", "11211"))]
    finish(not seen, f"of the traffic that went only to bolt, acme's token sees {' and '.join(seen) or 'nothing'}")
