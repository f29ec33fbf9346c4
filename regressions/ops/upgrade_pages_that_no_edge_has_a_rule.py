"""A flood is blocked and PagerDuty has its warning. Every node is stopped and started, as in an upgrade. The edge keeps its filter.

HOW is the earlier release (0.6.0 by default), or `restore` for a new authority. With --control it is a plain restart of the new program.
Right: nobody is paged that the flood is not blocked.
"""
import http.server
import json
import os
import shutil
import subprocess
import sys
import threading
import time

from load_rig import EdgeWatcher, Traffic, record
from ops_rig import CONTROL, Cluster, NotJudged, judge, read, until, write

HOW, pages = os.environ.get("HOW", "0.6.0"), []


class Pager(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        payload = json.loads(self.rfile.read(int(self.headers["Content-Length"]))).get("payload", {})
        pages.append((payload.get("severity"), payload.get("summary", "")[:70]))
        self.send_response(202)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def main():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Pager)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c = Cluster(program=shutil.which("floodwall-" + HOW) if HOW[0] == "0" and not CONTROL else None)
    write(c.dir + "/secrets/key", "0" * 32)
    hook = f'\n[[hook]]\nname = "pager"\nformat = "pagerduty"\ntoken_file = "key"\nurl = "http://127.0.0.1:{server.server_port}"\n'
    write(c.dir + "/floodwall.toml", read(c.dir + "/floodwall.toml").replace('role = "enforcer"\n', 'role = "enforcer"\nedge.kind = "nftables"\n') + hook)
    with c:
        traffic = Traffic(c, "198.18.9.1")
        time.sleep(6)
        traffic.play("flood", [record("198.18.0.7")] * 6)
        c.must("rules", "add", "198.18.1.7")
        if not until(lambda: len(pages) == 2, 15):
            raise NotJudged(f"pages: {pages}")
        time.sleep(5)
        edge, before, c.program = EdgeWatcher(c), len(pages), os.path.abspath(sys.argv[1])
        c.stop(*c.nodes)
        if HOW == "restore":
            c.declare_restore()
        if "198.18.1.7" not in subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout:
            raise NotJudged("the kernel lacks the filter")
        c.start(*c.nodes)
        c.wait_ready()
        time.sleep(20)
        if any(len(changes) != 1 for changes in edge.changes.values()):
            raise NotJudged(f"the edge's filters changed: {edge.changes}")
        false = [page for page in pages[before:] if page[0] == "critical"]
        return not false, f"pages after the restart: {pages[before:]}"


judge(main)
