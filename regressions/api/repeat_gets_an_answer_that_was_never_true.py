"""A request that is repeated with its Idempotency-Key gets a 200 that describes a change which was never made.

Input: a drain for 20 s, repeated 25 s later; and a sync, repeated after a colleague has added a customer.
With --control each second request has a new key.

Right (docs/api.md): a repeat gets the first outcome or a refusal. Any other 200 must be true.
"""

import json
import time

from ops_rig import CONTROL, Cluster, judge, say


def main():
    with Cluster() as cluster:
        def post(path, body, key):
            connection = cluster.connect("controller-0", 30)
            connection.request("POST", "/api/v1" + path, json.dumps(body), {"Authorization": "Bearer " + cluster.token, "Idempotency-Key": key})
            reply = connection.getresponse()
            answer = reply.status, json.load(reply)
            say(path, key, *answer)
            return answer

        wrong, drain = [], {"target": "enforcer-0", "expires_in_s": 20}
        _, first = post("/drains", drain, "a")
        time.sleep(25)
        code, again = post("/drains", drain, "b" if CONTROL else "a")
        ends = [it["until"] for it in cluster.get("/drains")["drains"]]
        if code == 200 and again["until"] not in [first["until"], *ends]:
            wrong.append(f"a repeated drain answers 200 with an end {(again['until'] - first['until']) / 1000:.0f} s after the first's, and the drains in force are {ends}")

        owners = {"owners": "customer,prefix\nacme,198.18.0.0/16\nbolt,198.19.0.0/24\n"}
        _, first = post("/sync", owners, "c")
        cluster.must("customer", "set", "cora", "198.19.1.0/24")
        code, again = post("/sync", owners, "d" if CONTROL else "c")
        if code == 200 and "cora" in json.dumps(again["diff"]) and "cora" in cluster.get("/plans/current")["customers"]:
            wrong.append(f"a repeated sync says that its plan {again['version']} removed cora, which is still in force")
        return not wrong, "; ".join(wrong) or "every answer was true"


judge(main)
