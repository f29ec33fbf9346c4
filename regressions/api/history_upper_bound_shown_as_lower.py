"""The history of a row that was carved from a /24 has its neighbours' traffic, marked `exact` and as a LOWER bound.

Input: a busy carrier, on which a /24's hosts are light. 100 of them get 1 kpps each, and none of these is in 198.18.0.0/26,
which gets nothing. After a whole minute, that /26 becomes a row of its own.
Right: that minute of the /26 is zero, a gap, refused, or marked as an upper bound.
With --control the /26 is a row from the start.
"""

from answers_rig import *

PART, LIMITS = "198.18.0.0/26", ",unlimited" * 6 + "\n"
HEAD = "customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps\n"
ROWS, CARVED = HEAD + f"acme,198.18.0.0/24{LIMITS}busy,198.19.0.0/16{LIMITS}", f"bolt,{PART}{LIMITS}"


def main():
    with Cluster(ROWS + (CARVED if CONTROL else "")) as cluster:
        traffic, minute = Traffic(cluster, "198.19.0.100"), (int(time.time()) + 68) // 60 * 60
        busy = [record(f"198.19.{n // 250}.{n % 250}", samples=10) for n in range(10000)]
        traffic.play("busy", lambda tick: busy[tick % 100::100])
        traffic.play("light", pace([f"198.18.0.{100 + n}" for n in range(100)], "tcp", 1, 0, 2**32))
        sleep_until(minute + 76)
        if not CONTROL:
            write(cluster.dir + "/customers.csv", ROWS + CARVED)
            fw(cluster, "reload")
        span = "--within", PART, "--from", minute, "--to", minute + 60
        print(api(cluster, f"/minutes/{minute}?within={PART}"))
        if (status := must(cluster, f"/minutes/{minute}")["status"]) != "complete":
            raise RuntimeError(f"the minute is {status}")
        fw(cluster, "export", *span, "--summary")
        lines = [json.loads(line) for line in fw(cluster, "export", *span, "--by", "protocol", "--json").stdout.splitlines()]
        packets = sum(line["packets"] for line in lines if line.get("exact", True))
        return packets == 0, f"nothing was sent to {PART}; export gives it {packets} packets as exact"


judged(main)
