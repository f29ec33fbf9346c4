"""When an answer is lost, the command line makes the change a second time, and undoes what a colleague did in between.

Input: the command line reaches the controllers through a TCP relay. It passes a command's first change on, withholds the
answer, and closes the connection three seconds later, as a controller that hangs and dies does. In those seconds a colleague
sees the change and reverses it. The commands are `rules add`, which is withdrawn for an hour, and `rules pause`.
With --control the relay loses nothing.

Right: each command is made once, so the acknowledged withdrawal and the acknowledged resume stand.
"""

import shutil
import socket
import threading
import time

from api_rig import CONTROL, Cluster, api, fw, judged, must, until

armed = threading.Event()


def relay(to):
    listener = socket.create_server(("127.0.0.1", 0))

    def serve(client):
        server, is_lost = socket.create_connection(to), threading.Event()

        def forward():
            while data := client.recv(65536):
                if armed.is_set() and data.startswith((b"POST", b"PUT")):
                    armed.clear()
                    is_lost.set()
                server.sendall(data)
        threading.Thread(target=forward, daemon=True).start()
        while (data := server.recv(65536)) and not is_lost.is_set():
            client.sendall(data)
        time.sleep(3)
        client.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def main():
    threading.excepthook = lambda _: None  # The relay's connections end with errors.
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
        folder = cluster.root + "/relayed"
        shutil.copytree(cluster.dir, folder, ignore=shutil.ignore_patterns("data", "logs"))
        with open(folder + "/floodwall.toml") as file:
            text = file.read()
        for name in cluster.role("controller"):
            text = text.replace(f"http_port = {cluster.address(name)[1]}", f"http_port = {relay(cluster.address(name))}")
        with open(folder + "/floodwall.toml", "w") as file:
            file.write(text)
        exits = []
        for command, field, reverse in (
                (("add", "198.18.0.7"), "rules", lambda rules: (f"/rules/{rules[0]['id']}?suppress_seconds=3600", None, "DELETE")),
                (("pause",), "paused", lambda _: ("/pause", {"paused": False}, "PUT"))):
            if not CONTROL:
                armed.set()
            run = threading.Thread(target=lambda command=command: exits.append(fw(cluster, "rules", *command, folder=folder).returncode))
            run.start()
            seen = until(lambda field=field: must(cluster, "/rules")[field], 5, "the change")
            if api(cluster, *reverse(seen))[0] != 200:
                raise RuntimeError("the colleague was refused")
            run.join()
        until(lambda: all(rule["state"] != "withdrawing" for rule in must(cluster, "/rules")["rules"]), 20, "the edge's answer")
        now, lines = must(cluster, "/rules"), must(cluster, "/audit?by=operator")["entries"]
    return not now["rules"] and not now["paused"], (
        f"two commands exited {exits} and made {len(lines) - 2} changes; after the withdrawal and the resume there are "
        f"the rules {[rule['state'] for rule in now['rules']]} and {len(now['suppressions'])} suppressions, and paused is {now['paused']}")


judged(main)
