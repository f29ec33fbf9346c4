"""A program that was given a file capability cannot start a node on Linux before 6.4.

Input: a copy of the program with `setcap cap_net_bind_service=+ep`, run as `nobody`. A seccomp filter answers prctl(PR_GET_AUXV)
with EINVAL, as those kernels do. It is written for x86-64.
Right: the node still runs after three seconds.
With --control the copy has no capability.
"""

import struct

from machines_rig import *


def as_nobody_on_an_older_kernel():
    load, equals, answer = 0x20, 0x15, 0x06
    steps = [(load, 0, 0, 0), (equals, 0, 3, 157), (load, 0, 0, 16), (equals, 0, 1, 0x41555856), (answer, 0, 0, 0x50016), (answer, 0, 0, 0x7fff0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert not ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0)
    os.setgid(65534)
    os.setuid(65534)


cluster = Machines()
program = shutil.copy(cluster.binary, cluster.root + "/floodwall")
subprocess.run(["chown", "-R", "65534:65534", cluster.root], check=True)
os.chmod(os.path.dirname(cluster.root), os.stat(os.path.dirname(cluster.root)).st_mode | 0o011)
CONTROL or subprocess.run(["setcap", "cap_net_bind_service=+ep", program], check=True)
node = subprocess.Popen([program, "run", f"{cluster.dir}/hosts/{HOSTS[0]}", "controller-0"], preexec_fn=as_nobody_on_an_older_kernel, stderr=subprocess.PIPE, text=True)
time.sleep(3)
code = node.poll()
node.kill()
finish(code is None, "it runs" if code is None else f"it ended with {code}: {' '.join(node.stderr.read().split())[:300]}")
