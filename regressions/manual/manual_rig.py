"""Three machines with real edges, under floods, and the manual's procedures for them. Nodes run from copied bundles, over HTTPS."""

import http.client
import json
import os
import random
import re
import shlex
import shutil
import signal
import ssl
import sys
import time

import ops_rig
from load_rig import Traffic, record
from network_rig import ADDRESSES, Network, example
from ops_rig import NotJudged, copy_folder, losses, read, say, until, write

CUSTOMERS = """customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,alert_only
acme,198.18.0.0/16,200k,20G,1M,100G,
bolt,198.18.1.128/28,200k,20G,,,
acme,2001:db8:100::/40,200k,20G,,,
fern,198.19.4.0/24,200k,20G,,,yes
"""
NEVER_BLOCKED, TRUSTED = "198.18.1.53", "203.0.113.200"
FLOODED, ORDERED_TOO, FLOODED_V6, ALERTED, WITHDRAWN = "198.18.5.1", "198.18.6.1", "2001:db8:100::5", "198.19.4.7", "198.18.7.1"
# Each is the arguments of `rules add`, and the packets that it must drop or pass.
BY_PROTOCOL = {
    "198.18.0.7 --protocol udp,icmp --comment ticket-17": [({"dst": "198.18.0.7"}, True), ({"dst": "198.18.0.7", "protocol": 6}, False)],
    "198.18.0.9 --protocol udp --rate-limit 50M": [({"dst": "198.18.0.9"}, False)],
    "198.18.1.0/24 --protocol udp": [({"dst": "198.18.1.52"}, True), ({"dst": NEVER_BLOCKED}, False), ({"dst": "198.18.1.130"}, False),
                                     ({"dst": "198.18.1.52", "src": TRUSTED}, False)],
}
BY_MATCH = {
    f"{ORDERED_TOO} --match 'tcp flags syn,!ack' --for 2h": [({"dst": ORDERED_TOO, "protocol": 6, "flags": 2}, True),
                                                             ({"dst": ORDERED_TOO, "protocol": 6}, False)],
    "198.18.0.8 --match 'udp src-port 53 length 1024-1535' --match 'udp fragment'": [
        ({"dst": "198.18.0.8", "sport": 53, "size": 1200}, True), ({"dst": "198.18.0.8", "later_fragment": True}, True),
        ({"dst": "198.18.0.8", "sport": 53}, False)],
}
# What the API lists, with the fields that name an entry.
LISTS = {"/rules": ["id"], "/rules/history": ["id"], "/alerts": ["id"], "/attacks": ["id"], "/audit": ["at", "action"],
         "/tokens": ["name"], "/plans": ["version"]}


class Cluster(ops_rig.Cluster):
    def __init__(self, program=None):
        self.wrong, self.doing, self.is_old, self.tokens, self.compared = {}, "setting up", bool(program), {}, 0
        self.network = Network(self.complain)
        roles = ["collectors = 1", "enforcers = 1", "enforcers = 1"]
        super().__init__(CUSTOMERS, [(host, "controller = true\naggregators = 1\n" + it) for host, it in zip(ADDRESSES, roles)], program=program)
        text = re.sub(r"(?m)^edge.*\n", "", read(self.dir + "/floodwall.toml"))
        text = text.replace("never_block = []", f'never_block = ["{NEVER_BLOCKED}/32"]').replace("trusted = []", f'trusted = ["{TRUSTED}/32"]')
        for number, edge in enumerate(['edge.kind = "nftables"\n', example("edge.api") + "edge.exports_discarded = true\n"]):
            text = text.replace(f'name = "enforcer-{number}"\n', f'name = "enforcer-{number}"\n{edge}')
        for folder in [self.dir, *(f"{self.dir}/hosts/{host}" for host in ADDRESSES if self.is_old)]:
            write(folder + "/floodwall.toml", text)
        if not self.is_old:
            self.must("bundle")
        self.copy_bundles()
        self.network.start(self.root, self.is_old)

    def __exit__(self, *rest):
        self.network.stop()
        super().__exit__(*rest)

    def connect(self, name, timeout):
        context = ssl.create_default_context(cafile=self.dir + "/secrets/authority.crt")
        return http.client.HTTPSConnection(*self.address(name), timeout=timeout, context=context)

    def step(self, doing):
        self.doing = doing
        say(doing)

    def complain(self, what):
        if (line := f"{self.doing}: {what}") not in self.wrong:
            self.wrong[line] = None
            say("wrong:", what)

    def demand(self, what, test, seconds=60):
        if not until(test, seconds, 0.3):
            self.complain("it is not so that " + what)

    def follow(self, command, *rest):
        """Runs a command that the manual gives, which must work."""
        done = self.cli(command, *rest)
        if done.returncode:
            self.complain(f"`{command} {' '.join(rest)}` exits {done.returncode}: {(done.stdout + done.stderr)[-400:]}")
        return done.stdout

    def verdict(self):
        figures = f"{self.compared} entries were kept, and {self.network.packets} packets and {len(self.network.peer.log)} route changes were right"
        return not self.wrong, "; ".join(self.wrong) or figures

    # What there is to lose.

    def serve(self, host):
        """Gives a host some traffic of its own."""
        self.traffic.play(("usual", host), lambda tick: [] if tick % 2 else [
            record(host, size=1200, source=random.getrandbits(31), ports=(random.randrange(49152, 65536), 443))])

    def flood(self, host):
        self.traffic.play(host, lambda _: [record(host, size=300, source=random.getrandbits(31), ports=(37810, 443)) for _ in range(6)])

    def expect_block(self, host):
        due = {f"the flood on {host}": ({"dst": host, "sport": 37810, "size": 300}, True)}
        if not self.is_old:
            due[f"the service on {host}"] = ({"dst": host, "sport": 55555, "size": 1200}, False)
        self.network.expect(due)

    def add_rules(self, rules):
        for line, packets in rules.items():
            self.follow("rules", "add", *shlex.split(line))
            self.network.expect({str(packet): (packet, is_dropped) for packet, is_dropped in packets})

    def add_token(self, name):
        self.tokens[name] = self.follow("token", "add", name, "--role", "viewer").strip()

    def add_customer(self, name, prefix):
        write(self.dir + "/customers.csv", read(self.dir + "/customers.csv") + f"{name},{prefix},200k,20G,,,\n")
        self.follow("reload")

    def fill(self):
        """Makes some of everything, and waits until a minute with all the floods is saved."""
        self.traffic, self.first_minute = Traffic(self, "198.18.200.1"), int(time.time()) // 60 * 60
        for host in (FLOODED, ORDERED_TOO, FLOODED_V6):
            self.serve(host)
        self.add_rules(BY_PROTOCOL)
        self.add_customer("gale", "198.19.5.0/24")
        if self.api("/tokens")[0] == 200:
            self.add_token("kept")
            self.add_token("revoked")
            self.must("token", "revoke", "revoked")
        time.sleep(15)
        for host in (FLOODED, ORDERED_TOO, FLOODED_V6, ALERTED, WITHDRAWN):
            self.flood(host)
        for host in (FLOODED, ORDERED_TOO, FLOODED_V6):
            self.expect_block(host)
        if not self.is_old:
            self.add_rules(BY_MATCH)
        time.sleep(6)
        self.traffic.end(WITHDRAWN)
        time.sleep(3)
        self.must("rules", "withdraw", WITHDRAWN)
        self.wait_saved(int(time.time()) // 60 * 60)
        time.sleep(12)

    def are_installed(self):
        code, answer = self.api("/rules")
        return code == 200 and {(rule["state"], bool(rule["installed_at"])) for rule in answer["rules"]} == {("installed", True)}

    def snapshot(self):
        """All that is stored, by its path and name. Of an attack that goes on, only what cannot change."""
        self.demand("every rule is installed", self.are_installed)
        # A controller that has just restarted says this of every ended rule, until it has heard the edges.
        until(lambda: "may go on dropping" not in json.dumps(self.api("/rules/history")[1]), 30)
        state = {}
        for path, key in LISTS.items():
            if not until(lambda: self.api(path)[0] in (200, 404), 60):
                raise NotJudged(f"{self.doing}: {path} is not answered")
            code, answer = self.api(path)
            for entry in answer[{"/rules/history": "rules", "/audit": "entries"}.get(path, path[1:])] if code == 200 else []:
                if path == "/attacks" and entry["ended_at"]:
                    entry = self.get("/attacks/" + entry["id"])
                elif path in ("/attacks", "/alerts"):
                    entry = {field: entry.get(field) for field in ("id", "target", "customer", "detected_at")}
                state[path, *(entry[field] for field in key)] = entry
        for minute in range(self.first_minute, int(time.time()), 60):
            for by in ("customer", "host", "protocol"):
                code, answer = self.api(f"/minutes/{minute}?by={by}&limit=0")
                if code == 200 and answer["saved"]:
                    state["/minutes", minute, by] = answer
        return state

    def check_kept(self, before, but=()):
        """Everything in a snapshot is still there, but for those paths, and the edges have every rule."""
        before = {key: entry for key, entry in before.items() if key[0] not in but}

        def lost():
            now = self.snapshot()
            return [loss for key, entry in before.items() for loss in losses(entry, now.get(key), " ".join(map(str, key)))]

        if not until(lambda: not lost(), 30, 2):
            for loss in lost():
                self.complain(loss)
        self.compared += len(before)
        self.demand("BIRD has every route", self.network.bird_agrees)

    def check_token(self, what, token, code, roles=("controller",)):
        paths = {name: "/api/v1/" + ("filters" if role == "enforcer" else "rules") for role in roles for name in self.role(role)}
        for name, path in paths.items():
            answer = until(lambda: (it := self.ask(name, path, token=token)[0]) != 503 and it, 30)
            if answer != code:
                self.complain(f"{name} answers {what} with {answer}")

    def check_blocks_anew(self, host):
        self.serve(host)
        time.sleep(15)
        self.flood(host)
        self.expect_block(host)

    # docs/backup.md

    def take_backup(self, can_pull=True):
        self.step("backing up")
        shutil.rmtree(self.root + "/backup", ignore_errors=True)
        if can_pull:
            self.follow("plan", "pull")
        copy_folder(self.dir, self.root + "/backup/folder")
        state = self.snapshot()
        self.back_up("controller-0", "aggregator-0-0")
        return state

    def wait_for_status(self):
        def is_settled():
            text = self.cli("status").stdout
            return "catching up" not in text and all(re.search(rf"(?m)^\s*{name}\s.*\bup\b", text) for name in self.nodes)
        self.demand("`status` lists every node as up", is_settled)

    def restore_backup(self, *nodes):
        """Steps 3 to 6, with the backups of these nodes."""
        self.follow("restore", "--from", "controller-0")
        self.stop(*nodes)
        self.restore(*nodes)
        self.restart_with_new_keys()

    def restart_with_new_keys(self):
        self.copy_bundles()
        self.stop_all()
        self.start(*self.nodes)
        self.learn()
        self.wait_for_status()


def upgrade(program):
    """Follows docs/upgrading.md and the changelog from an earlier release's program."""
    with Cluster(program) as cluster:
        release = os.path.basename(program).removeprefix("floodwall-")
        cluster.fill()
        backup = cluster.take_backup(can_pull=release != "0.3.0")
        before = cluster.snapshot()
        # Before the filter, no drops are now shown as zero, and an incomplete second with nothing seen as unknown.
        for attack in (entry for entry in [*before.values(), *backup.values()] if "curve" in entry):
            for second in (second for second in attack["curve"] if second["epoch"] <= attack["detected_at"] // 1000):
                for key in [key for key in ("seen", "dropped") if not (second[key] or {}).get("packets")]:
                    del second[key]

        cluster.step("upgrading")
        cluster.program, cluster.is_old = os.path.abspath(sys.argv[1]), False
        cluster.follow("check")
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        cluster.check_kept(before)
        if release < "0.5.0":
            cluster.follow(*{"0.3.0": ["reload"], "0.4.0": ["plan", "diff"]}[release])
        cluster.demand("`status` finds no problem", lambda: cluster.cli("status").returncode == 0)
        cluster.check_token("the folder's token", cluster.token, 200, ["controller", "enforcer"])
        for name, token in cluster.tokens.items():
            cluster.check_token(f"the {name} token", token, 200 if name == "kept" else 401)
        cluster.demand("the withdrawal holds", lambda: "suppressed" in json.dumps(cluster.get("/explain/" + WITHDRAWN)))

        cluster.step("going on")
        cluster.add_customer("hale", "198.19.6.0/24")
        cluster.add_rules(BY_MATCH)
        cluster.check_blocks_anew("198.19.6.1")

        cluster.step("restoring the backup from before the upgrade")
        cluster.network.forget(*(str(packet) for packets in BY_MATCH.values() for packet, is_dropped in packets if is_dropped),
                               "the flood on 198.19.6.1", "the service on 198.19.6.1")
        cluster.stop(*cluster.role("controller"), how=signal.SIGKILL)
        cluster.restore_backup("controller-0")
        cluster.check_kept(backup, but=["/tokens", "/plans"])
        return cluster.verdict()
