"""A change that was refused is made when it is repeated under its `Idempotency-Key`, and undoes what came in between.

Input: the removal of a row and the end of a drain are each refused with 404. Then the row is added and the drain begun, and both
removals are sent again with their keys. With --control they are not repeated.
Right: a repeat gets the first outcome or a refusal (A20), so the row and the drain stay.
"""

import http.client

from edges_rig import *

ROW, DRAIN = "/customers/acme/rows/198.19.0.0/16", "/drains/aggregator-0-0"


def remove(path):
    connection = http.client.HTTPConnection(*cluster.address("controller-0"), timeout=30)
    connection.request("DELETE", "/api/v1" + path, None, {"Authorization": "Bearer " + cluster.token, "Idempotency-Key": "key" + path})
    return connection.getresponse().status


own_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
    [remove(ROW), remove(DRAIN)] == [404, 404] or broken("the first tries were not refused")
    cluster.api(ROW, {"host_pps": "200k"}, "PUT")
    need(lambda: "error" not in cluster.api("/drains", {"target": "aggregator-0-0", "expires_in_s": 600}), 30, "the drain")
    codes = [] if CONTROL else [remove(ROW), remove(DRAIN)]
    rows, drains = len(cluster.api("/customers/acme")["rows"]), len(cluster.api("/drains")["drains"])
    finish((rows, drains) == (2, 1), f"the repeats got {codes}; {rows} of 2 rows and {drains} of 1 drain are left")
