"""A script lists all of 450,000 rows with `GET /customers?limit=0`, on a cluster that does nothing else.

Right: it gets every row once, and the controller's memory rises by less than the answer's size.
With --control there are 3,000 rows, and memory is not judged.
"""

from sizes_rig import HEADER, Cluster, finish, is_control, private_network

private_network()
count = 3000 if is_control() else 450_000
with Cluster(HEADER + "".join(f"c{n // 2},{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24,100k,10G,100G\n" for n in range(count))) as cluster:
    before = cluster.memory_mib("VmHWM")["controller"]
    code, answer = cluster.call("controller-0", "GET", "/customers?limit=0", timeout=120)
    rise = cluster.memory_mib("VmHWM")["controller"] - before
    rows = [row["prefix"] for row in answer["rows"]] if code == 200 else []
    finish(len(rows) == len(set(rows)) == count and (is_control() or rise < 150),
           f"the answer is a {code} with {len(rows)} rows, and the controller's memory rose by {rise} MiB")
