"""A new user types each command of docs/tutorial.md.

Right: every command succeeds. Before the last step, the kernel drops the flood and passes the ordinary traffic, and the last
step leaves no namespace behind. With --control the steps are the same.
"""

import os
import re
import subprocess
import tempfile
from pathlib import Path

from rig import binary, finish

PAGE = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()
LOOK = """
ip netns exec customer python3 - <<'END'
import select, socket
sockets = {port: socket.socket(type=socket.SOCK_DGRAM) for port in (443, 5000)}
[sock.bind(("", port)) for port, sock in sockets.items()]
sockets[443].settimeout(60)
[sockets[443].recv(1) for _ in range(500)]
print("500 ordinary packets came, and", "the flood too" if select.select([sockets[5000]], [], [], 0)[0] else "none of the flood")
END
"""

*steps, stop, clean = re.findall(r"(?s)```sh\n(.*?)```", PAGE)
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as programs:
    os.symlink(binary(), programs + "/floodwall")
    # Both shells read the commands as if they were typed, and stop at the first that fails.
    shell = "mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && env SHELLOPTS=errexit bash"
    done = subprocess.run(["unshare", "--mount", "sh", "-c", shell], cwd=folder, env=os.environ | {"PATH": f"{programs}:{os.environ['PATH']}"},
                          input="".join([*steps, LOOK, stop, clean, "echo namespaces left: $(ip netns list | wc -l)\n"]),
                          text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
print(done.stdout)
lacking = [it for it in ("live", "500 ordinary packets came, and none of the flood", "namespaces left: 0") if it not in done.stdout]
finish(not done.returncode and not lacking, f"the shell exits {done.returncode}, and its output lacks {lacking}")
