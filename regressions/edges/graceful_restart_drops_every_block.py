"""With BGP graceful restart, a session that comes back leaves the router with no block for up to a second.

Input: GoBGP and BIRD 2 with graceful restart, one trusted source, and 20 rules. Their TCP connection is reset (through a
proxy) and stays away for 3 s, three times. No floodwall node is touched. With --control there is no trusted source.

Right: a rule's filter does not leave the router in mid-flood (P3, R14). GoBGP by itself leaves a gap of some
milliseconds, so the three gaps may add up to 0.3 s.
"""

import itertools

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()], settings={} if CONTROL else {"trusted": '["192.0.2.53/32"]'})
root, links, is_cut = cluster.root, [], False
daemon = Gobgp(root, 0, ["ipv4-flowspec"])
daemon.stop()
with open(daemon.path) as file:
    text = file.read().replace('"ipv4-flowspec"', '"ipv4-flowspec", mp-graceful-restart.config.enabled = true')
with open(daemon.path, "w") as out:
    out.write(text + "graceful-restart.config = { enabled = true, restart-time = 120 }\n")
daemon.start()
cluster.others.append(daemon)
with open(root + "/bird.conf", "w") as out:
    out.write(f'log "{root}/bird.log" all; timeformat log "%s.%3f"; router id 192.0.2.2; flow4 table flows4; protocol device {{}}\n'
              "protocol bgp { local 127.0.0.9 port 1801 as 64500; neighbor 127.0.0.2 port 1800 as 64500; graceful restart on; debug { routes, events };\n"
              "connect delay time 1; connect retry time 1; error wait time 1, 1; flow4 { import all; export none; }; }\n")


def pump(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


server = socket.create_server(("127.0.0.2", 1800))


def proxy():
    while True:
        near = server.accept()[0]
        try:
            far = None if is_cut else socket.create_connection(("127.0.0.1", daemon.bgp_port), source_address=("127.0.0.9", 0))
        except OSError:
            far = None
        if not far:
            near.close()
            continue
        links.append(far)
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=proxy, daemon=True).start()
birdc = lambda *words: sh("birdc", "-s", root + "/bird.ctl", *words, check=False)
blocks = lambda: birdc("show route table flows4").count("proto 17") / (1 if CONTROL else 32)
bird = subprocess.Popen(["bird", "-f", "-c", root + "/bird.conf", "-s", root + "/bird.ctl"])
try:
    with cluster:
        for n in range(20):
            cluster.add(f"198.18.0.{n}", protocols=["udp"])
        need(lambda: blocks() == 20, 30, "the routes")
        for _ in range(3):
            time.sleep(2)
            is_cut = True
            links[-1].shutdown(socket.SHUT_RDWR)
            time.sleep(3)
            if blocks() != 20:
                broken("BIRD did not keep the routes while the session was down")
            is_cut = False
            need(lambda: "Established" in birdc("show protocols"), 60, "the session")
            time.sleep(3)
        with open(root + "/bird.log") as log:
            changes = re.findall(r"(?m)^([\d.]+) .* > (added|removed) .*dst 198\.18\.0\.7/32; (src 0\.0\.0\.0/1; )?proto 17", log.read())
finally:
    bird.kill()
# Sources in 0.0.0.0/1 are blocked by the whole drop, or by the part that later stands for it.
held, states = set(), []
for at, what, source in changes:
    (held.add if what == "added" else held.discard)(source)
    states.append((float(at), bool(held)))
gaps = [round(back - at, 2) for (at, is_blocked), (back, _) in itertools.pairwise([*states, (float("inf"), True)]) if not is_blocked]
finish(sum(gaps) < 0.3, f"in 3 resets BIRD lost its blocks {len(gaps)} times, for {gaps} s")
