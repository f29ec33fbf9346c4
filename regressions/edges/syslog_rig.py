"""A real rsyslog at the far end of a path with a delay, and a hosts file of the script's own.

Standard library only. Needs root, `ip`, `openssl`, rsyslog and rsyslog-gnutls.
"""

import queue

import rig
from edges_rig import *

CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n"
NEAR, FAR = "192.0.2.1", "192.0.2.2"


def hook(url):
    return f'[[hook]]\nname = "siem"\nformat = "syslog"\nurl = "{url}"\n'


class Daemon:
    """A program that the cluster stops with itself, and that can be started again."""

    def __init__(self, cluster, name, *line):
        self.line, self.path, self.process = line, f"{cluster.root}/{name}.log", None
        cluster.others.append(self)

    def start(self):
        with open(self.path, "a") as log:
            self.process = subprocess.Popen(self.line, stdout=log, stderr=log)
        return self

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def log(self):
        with open(self.path) as log:
            return log.read()


def write(path, text):
    with open(path, "w") as out:
        out.write(text)


class Path:
    """What is sent to FAR comes back to NEAR after half of the round trip, as if FAR had sent it. So a server that listens on NEAR
    is reached at FAR, through the kernel's own TCP, UDP and ICMP. The other addresses of 192.0.2.0/24 never answer.
    """

    def __init__(self, round_trip_ms):
        self.delay, self.waiting, self.file = round_trip_ms / 2000, queue.Queue(), os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.file, 0x400454CA, struct.pack("16sH22x", b"path", 0x1001))
        sh("ip", "address", "add", NEAR + "/24", "dev", "path")
        sh("ip", "link", "set", "path", "up")
        for work in (self.take, self.give):
            threading.Thread(target=work, daemon=True).start()

    def take(self):
        while True:
            data = bytearray(os.read(self.file, 2000))
            if data[0] == 0x45 and data[16:20] == rig.packed(FAR):
                for at in (12, 40) if data[9] == 1 else (12,):  # an ICMP error quotes a header
                    data[at:at + 8] = data[at + 4:at + 8] + data[at:at + 4]
                self.waiting.put((time.monotonic() + self.delay, bytes(data)))

    def give(self):
        while True:
            due, data = self.waiting.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(self.file, data)


class Hosts:
    """Puts a file in the place of /etc/hosts, for this process and its children only. Make it before any thread."""

    def __init__(self, folder, text):
        ctypes.CDLL(None).unshare(0x20000) and broken("cannot make a mount namespace")
        sh("mount", "--make-rprivate", "/")
        self.path = folder + "/hosts"
        self.set(text)
        sh("mount", "--bind", self.path, "/etc/hosts")

    def set(self, text):
        write(self.path, "127.0.0.1 localhost\n" + text)


def certificate(cluster):
    """Makes the server's certificate, which the controllers then trust. Returns rsyslog's setting for it."""
    key, public = cluster.root + "/key.pem", cluster.root + "/certificate.pem"
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=siem", "-keyout", key,
       "-out", public, "-addext", f"subjectAltName=IP:{FAR}", "-addext", "basicConstraints=CA:FALSE")
    cluster.env["SSL_CERT_FILE"] = public
    return f'global(defaultNetstreamDriverCAFile="{public}" defaultNetstreamDriverCertFile="{public}" defaultNetstreamDriverKeyFile="{key}")\n'


def tls_input(mode):
    return (f'module(load="imtcp")\ninput(type="imtcp" address="{NEAR}" port="6514" streamDriver.name="gtls" streamDriver.mode="1" '
            f'streamDriver.authMode="{mode}")\n')


def udp_input(address):
    return f'module(load="imudp")\ninput(type="imudp" address="{address}" port="514")\n'


def tcp_input(address, more=""):
    return f'module(load="imtcp")\ninput(type="imtcp" address="{address}" port="514" {more})\n'


def rsyslog(cluster, settings):
    write(cluster.root + "/rsyslog.conf", f'global(workDirectory="{cluster.root}")\n{settings}'
          f'template(name="bare" type="string" string="%msg%\\n")\naction(type="omfile" file="{cluster.root}/received" template="bare")\n')
    server = Daemon(cluster, "rsyslog", "rsyslogd", "-n", "-iNONE", f"-f{cluster.root}/rsyslog.conf").start()
    time.sleep(1)
    server.process.poll() is None or broken("rsyslog did not start: " + server.log()[-300:])
    return server


def add_rules(cluster, first, count, pause=1.0):
    targets = [f"198.18.{number}.7/32" for number in range(first, first + count)]
    for target in targets:
        cluster.add(target)
        time.sleep(pause)
    return targets


def heard(cluster, targets):
    """Those of the rules whose start the server has written down."""
    path = cluster.root + "/received"
    lines = open(path, errors="replace").read().splitlines() if os.path.exists(path) else []
    return [it for it in targets if any('event="rule.start"' in line and f'target="{it}"' in line for line in lines)]


def is_named(cluster):
    return "hook siem" in cluster.run("status")


def judge_heard(cluster, targets, was_named, seconds=45):
    wait_for(lambda: heard(cluster, targets) == targets, seconds, every=0.5)
    count = len(heard(cluster, targets))
    finish(count == len(targets), f"the server got the starts of {count} of {len(targets)} rules, and `status` "
                                  f"{'named' if was_named else 'did not name'} the hook")
