"""The OpenAPI document was invalid, so no client could be generated from it.

Input: a controller's /api/v1/openapi.json, given to openapi-spec-validator and openapi-python-client.
Right: both take it with no warning. The client that is made adds an operator's matches, as an object and as a text, reads
them back, and withdraws the rule. A change that it repeats under one key is made once. It can read every answer that needs no argument.
With --control the same requests are made with no key, and none is repeated.
"""

import importlib
import inspect
import pkgutil
import shutil
import tempfile

from edges_rig import *

shutil.which("openapi-python-client") or broken("it needs the packages in .ci/requirements.txt")
own_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster, tempfile.TemporaryDirectory() as folder:
    with open(f"{folder}/openapi.json", "w") as file:
        json.dump(cluster.api("/openapi.json"), file)
    generate = "openapi-python-client generate --path openapi.json --meta none --output-path client --fail-on-warning"
    for line in ("openapi-spec-validator openapi.json", generate):
        done = subprocess.run(line.split(), cwd=folder, capture_output=True, text=True)
        if done.returncode:
            finish(False, f"{line.split()[0]} refuses the document: {' '.join((done.stdout + done.stderr).split())[:1000]}")
    sys.path.insert(0, folder)
    from client import AuthenticatedClient, api, models
    from client.api.rules import block, rules, withdraw

    client = AuthenticatedClient(cluster.nodes["controller-0"]["http"], cluster.token, httpx_args={"trust_env": False})
    wanted = [models.Match("udp", src_port=[53, 53]), models.Match("tcp", tcp_flags=models.TcpFlags(set_=["syn"], clear=["ack"]))]
    order = models.NewRule("198.18.0.7", matches=[wanted[0], "tcp flags syn,!ack"])
    key = {} if CONTROL else {"idempotency_key": "one change"}
    rule = need(lambda: isinstance(it := block.sync(client=client, body=order, **key), models.Rule) and it, 30, "the rule")
    listed = rules.sync(client=client).rules

    read = []
    for module in pkgutil.walk_packages(api.__path__, "client.api."):
        operation = importlib.import_module(module.name)
        if module.ispkg or ".dashboard." in module.name:
            continue
        parameters = inspect.signature(operation._get_kwargs).parameters.values()
        if all(it.default is not it.empty for it in parameters) and operation._get_kwargs()["method"] == "get":
            read.append(operation.sync(client=client))

    ended = withdraw.sync(rule.id, client=client, suppress_seconds=0)
    CONTROL or block.sync(client=client, body=order, **key)
    left = [it for it in rules.sync(client=client).rules if it.state != "withdrawing"]

matches = [match for it in listed for match in it.matches]
is_listed = len(matches) == len(wanted) and all(it in matches for it in wanted)
finish(is_listed and isinstance(ended, models.Rule) and not left and len(read) > 10 and None not in read,
       f"the client listed {[it.to_dict() for it in matches]}, read {len(read)} answers, and left {len(left)} rules")
