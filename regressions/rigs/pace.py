"""Plays a script, and ends it with no verdict if the machine holds up one of its routers.

A router is any thread that sends datagrams. One that wakes late would send its traffic in a bunch, or leave some out, so the
cluster would not get the input that the script describes. The script ends before that datagram leaves.

Usage, in a process namespace that ends with it: pace.py SCRIPT ARGUMENT...
"""

import os
import runpy
import socket
import sys
import threading
import time

# An exporter is steady while its datagrams keep their usual distance to within this much.
STEADY_S = 0.1
HELD_UP = 4

thread = threading.local()
real_sleep = time.sleep


def sleep(seconds: float) -> None:
    due = time.monotonic() + seconds
    real_sleep(seconds)
    thread.overslept = time.monotonic() - due


def check_before_sending(event: str, arguments: tuple) -> None:
    if event == "socket.sendto" and getattr(thread, "overslept", 0) > STEADY_S and arguments[0].type == socket.SOCK_DGRAM:
        print(f"HELD UP: this machine woke a router {thread.overslept * 1000:.0f} ms late", flush=True)
        os._exit(HELD_UP)


if __name__ == "__main__":
    time.sleep = sleep
    sys.addaudithook(check_before_sending)
    del sys.argv[0]
    sys.path[0] = os.path.dirname(sys.argv[0])
    runpy.run_path(sys.argv[0], run_name="__main__")
