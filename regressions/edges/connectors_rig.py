"""Adds a PagerDuty stand-in, many BGP sessions, Prometheus and a few shortcuts to the edges' rig."""

import http.client
import selectors
import urllib.parse

from edges_rig import *
from load_rig import Traffic, record  # noqa: F401


def secret(cluster, name, text):
    with open(os.open(f"{cluster.dir}/secrets/{name}", os.O_WRONLY | os.O_CREAT, 0o600), "w") as out:
        out.write(text)


def rewrite(path, change):
    with open(path) as old:
        text = change(old.read())
    with open(path, "w") as new:
        new.write(text)


def pager_hook(receiver):
    return f'[[hook]]\nname = "pager"\nformat = "pagerduty"\nurl = "{receiver.url}/pager"\ntoken_file = "pager.key"\n'


def slack_hook(receiver):
    return f'[[hook]]\nname = "chat"\nformat = "slack"\nurl = "{receiver.url}/chat"\n'


def pages(receiver, since=0):
    """What PagerDuty has taken: (action, severity, summary)."""
    return [(body["event_action"], body.get("payload", {}).get("severity"), body.get("payload", {}).get("summary"))
            for at, path, body, status in receiver.calls if path == "/pager" and at >= since and status < 300]


def chats(receiver, since=0):
    return [body["text"] for at, path, body, status in receiver.calls if path == "/chat" and at >= since and status < 300]


def flood(traffic, host, pps, passes=lambda: True, **packet):
    """Exports a steady flood for as long as `passes()`. `pps` is a multiple of 100,000."""
    records = [record(host, **packet)] * (pps // 100_000)
    return traffic.play(host, lambda _: records if passes() else [])


class Sinks(threading.Thread):
    """Routers on 127.0.1.1 and up that hold iBGP sessions, and read their updates without looking at them."""

    def __init__(self, port, count):
        super().__init__(daemon=True)
        self.selector = selectors.DefaultSelector()
        offers = b"".join(struct.pack("!BBHBB", 1, 4, afi, 0, safi) for afi, safi in FAMILIES.values())
        offers += struct.pack("!BBI", 65, 4, 64500)
        message = lambda kind, body=b"": b"\xff" * 16 + struct.pack("!HB", 19 + len(body), kind) + body
        for number, address in enumerate(self.addresses(count)):
            sock = socket.create_connection(("127.0.0.1", port), source_address=(address, 0))
            hello = struct.pack("!BHH4BBBB", 4, 64500, 3600, 192, 0, 3 + number // 250, number % 250 + 1, len(offers) + 2, 2, len(offers))
            sock.sendall(message(1, hello + offers) + message(4))
            self.selector.register(sock, selectors.EVENT_READ, [time.time()])
        self.start()

    @staticmethod
    def addresses(count):
        return [f"127.0.{1 + number // 250}.{number % 250 + 1}" for number in range(count)]

    def run(self):
        while True:
            for key, _ in self.selector.select():
                try:
                    if not key.fileobj.recv(1 << 20):
                        raise ConnectionError
                    if time.time() - key.data[0] > 10:
                        key.data[0] = time.time()
                        key.fileobj.sendall(b"\xff" * 16 + struct.pack("!HB", 19, 4))
                except OSError:
                    self.selector.unregister(key.fileobj)
            time.sleep(0.02)


class Prometheus:
    """Scrapes the cluster, and evaluates monitoring/alerts.yml of the current folder."""

    def __init__(self, cluster, every="2s"):
        rules = os.path.abspath("monitoring/alerts.yml")
        os.path.exists(rules) or broken("run this from the project's root")
        with open(cluster.root + "/targets.json", "w") as out:
            out.write(cluster.cli("nodes", "--prometheus"))
        with open(cluster.root + "/prometheus.yml", "w") as out:
            out.write(f"global: {{scrape_interval: {every}, evaluation_interval: 2s}}\nrule_files: ['{rules}']\n"
                      f"scrape_configs: [{{job_name: floodwall, file_sd_configs: [{{files: [targets.json]}}]}}]\n")
        self.process = subprocess.Popen(["prometheus", f"--config.file={cluster.root}/prometheus.yml", "--web.listen-address=127.0.0.1:9090",
                                         f"--storage.tsdb.path={cluster.root}/tsdb"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.others.append(self)
        need(lambda: len(self.query("up == 1")) == len(cluster.nodes), 40, "Prometheus's first scrapes")

    def query(self, text):
        connection = http.client.HTTPConnection("127.0.0.1", 9090, timeout=5)
        try:
            connection.request("GET", "/api/v1/query?" + urllib.parse.urlencode({"query": text}))
            return json.load(connection.getresponse())["data"]["result"]
        except (OSError, ValueError):
            return []

    def value(self, text):
        return float((self.query(text) or broken(f"Prometheus has no {text}"))[0]["value"][1])

    def alerts(self, state="pending|firing"):
        self.value("count(up == 1)")
        return sorted({line["metric"]["alertname"] for line in self.query(f'ALERTS{{alertstate=~"{state}"}}')})

    def stop(self):
        self.process.kill()
        self.process.wait()
