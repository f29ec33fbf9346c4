"""If a controller's answer is lost, the command line tries the next and reports a change that was made as refused.

Input: the command line reaches the controllers through a TCP relay, which passes each command's first change on and
closes the connection before its answer, as a controller that dies after the commit does. The commands are `token add`,
`token revoke`, `rules withdraw` and `customer remove`.

Right: each command exits 0, or 3 (no answer), or has changed nothing. Exit 1 means refused, and 5 no such thing.
With --control the relay loses nothing.
"""

import socket
import threading

from ops_rig import CONTROL, CUSTOMERS, Cluster, copy_folder, judge, read, say, write

armed = threading.Event()


def relay(to):
    listener = socket.create_server(("127.0.0.1", 0))

    def serve(client):
        server, is_lost = socket.create_connection(to), threading.Event()

        def forward():
            try:
                while data := client.recv(65536):
                    if armed.is_set() and data.startswith((b"POST", b"DELETE", b"PUT")):
                        armed.clear()
                        is_lost.set()
                    server.sendall(data)
            except OSError:
                pass
        threading.Thread(target=forward, daemon=True).start()
        try:
            while (data := server.recv(65536)) and not is_lost.is_set():
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept():
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def main():
    with Cluster(CUSTOMERS + "bolt,198.19.0.0/16,200k,2G\n") as cluster:
        folder = copy_folder(cluster.dir, cluster.root + "/relayed")
        text = read(folder + "/floodwall.toml")
        for name in cluster.role("controller"):
            text = text.replace(f"http_port = {cluster.address(name)[1]}", f"http_port = {relay(cluster.address(name))}")
        write(folder + "/floodwall.toml", text)
        cluster.must("rules", "add", "198.18.0.7")
        has_ana = lambda: bool(cluster.get("/tokens")["tokens"])
        wrong = []
        for command, is_made in ((("token", "add", "ana", "--role", "admin"), has_ana),
                                 (("token", "revoke", "ana"), lambda: not has_ana()),
                                 (("rules", "withdraw", "198.18.0.7"), lambda: not cluster.get("/rules")["rules"]),
                                 (("customer", "remove", "bolt"), lambda: cluster.api("/customers/bolt")[0] == 404)):
            if not CONTROL:
                armed.set()
            done = cluster.cli(*command, dir=folder)
            say(*command, "exits", done.returncode, done.stderr.strip(), "| made:", is_made())
            if done.returncode not in (0, 3) and is_made():
                wrong.append(f"{command[0]} {command[1]} exits {done.returncode}")
        return not wrong, f"{len(wrong)} of 4 changes were made and reported as refused {wrong}"


judge(main)
