"""Customers' names and traffic must need a token, also through a proxy on the controller's machine.

Input: nginx passes every path to a controller with `proxy_pass` and `proxy_http_version 1.1`, as for kept-alive connections, and adds
no header. A client with no token asks it for /metrics/customers. Needs `nginx`.
Right: the answer names no customer, as that of /api/v1/customers does not.
With --control, nginx speaks HTTP/1.0 to the controller.
"""

import http.client
import shutil

from edges_rig import *
from load_rig import Traffic

PORT = 8480


def ask(path):
    connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
    connection.request("GET", path)
    answer = connection.getresponse()
    return answer.status, answer.read().decode()


shutil.which("nginx") or broken("it needs nginx")
own_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\nrival,198.18.1.0/24,100k\n") as cluster:
    root = cluster.root
    folders = "".join(f"{kind}_temp_path {root}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(root + "/nginx.conf", "w") as out:
        out.write(f"daemon off; master_process off; pid {root}/nginx.pid; events {{}} http {{ access_log off; {folders} "
                  f"server {{ listen 127.0.0.1:{PORT}; location / {{ proxy_pass {cluster.nodes['controller-0']['http']}; "
                  f"proxy_http_version {'1.0' if CONTROL else '1.1'}; }} }} }}")
    cluster.processes["nginx"] = subprocess.Popen(["nginx", "-e", "stderr", "-c", root + "/nginx.conf"])
    Traffic(cluster, "198.18.0.7")
    time.sleep(14)
    ask("/healthz")[0] == 200 and ask("/api/v1/customers")[0] == 401 or broken("the proxy does not reach the controller")
    code, text = ask("/metrics/customers")
    shown = [line for line in text.splitlines() if "acme" in line or "rival" in line]
    print(*shown, sep="\n")
    finish(not shown, f"with no token, /metrics/customers gave a {code} with {len(shown)} lines about named customers")
