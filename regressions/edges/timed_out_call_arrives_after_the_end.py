"""After a short outage of the path to a webhook, the attempt that timed out is still delivered, after the rule's end.

Input: a PagerDuty hook and a JSON hook that have just had an event. The path to their receiver drops every packet for 15 s,
in which a rule is added and withdrawn. No node is paused, cut off or restarted. With --control the receiver answers 503
for those 15 s instead.

Right: events come in order, and a repeat follows later events only "if a leader is paused" (docs/hooks.md, H1). Each rule
is one incident, "which its end resolves" (H8).
"""

from edges_rig import *

own_network()
is_down = False
receiver = Receiver(lambda *_: (503 if is_down and CONTROL else 200, {}))
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", hooks=
                  f'[[hook]]\nname = "pager"\nformat = "pagerduty"\nurl = "{receiver.url}/pager"\ntoken_file = "pager.key"\n'
                  f'[[hook]]\nname = "noc"\nurl = "{receiver.url}/json"\n')
with open(os.open(cluster.dir + "/secrets/pager.key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as key:
    key.write("k" * 32)
receiver.handle_error = lambda *_: None
with cluster:
    cluster.add("198.18.0.6")
    need(lambda: len(receiver.calls) == 2, 10, "the first events")
    time.sleep(0.5)
    start, is_down = time.time(), True
    if not CONTROL:
        sh("nft", "-f", "-", input="table inet outage { chain input { type filter hook input priority 0; "
                                   f"tcp dport {receiver.server_port} drop; tcp sport {receiver.server_port} drop; }}; }}")
    rule = cluster.add("198.18.0.7")
    time.sleep(5)
    cluster.withdraw(rule)
    time.sleep(start + 15 - time.time())
    is_down = False
    sh("nft", "delete", "table", "inet", "outage", check=False)
    time.sleep(35)
heard = {path: [(round(at - start, 1), body.get("event") or body["event_action"]) for at, to, body, status in receiver.calls
                if to == path and status == 200 and rule["id"] in json.dumps(body)] for path in ("/pager", "/json")}
if not all(heard.values()):
    broken(f"a hook heard nothing: {heard}")
finish([calls[-1][1] for calls in heard.values()] == ["resolve", "rule.end"], f"for the withdrawn rule the hooks heard {heard}")
