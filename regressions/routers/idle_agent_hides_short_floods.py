"""Short floods must be blocked behind an sFlow agent that sends in turns, and has no samples between bursts.

Input: two agents with turns of 1 s and 500 ms, and datagrams of counters every 300 ms and 1 s. They carry only the bursts in PLAN,
each to a host of its own. There is no fault.
Right: every burst that is over its limit is blocked (D1, D3).
With --control each agent also has a steady 100 samples a second.
"""

import socket
import time

import detect_rig
import mixed_rig
import rig

# For each agent: its turn, the time between its counters, and the first of each, in seconds.
TIMERS = [(1, 0.3, 0.241, 0.111), (0.5, 1, 0.006, 0.315)]
# For each agent's bursts: the limit's worth, the start, the multiple of the limit, and the length.
PLAN = [[(100, 14.93, 2.1, 2.1), (100, 23.3, 0.75, 5), (100, 23.34, 1.6, 1.02), (100, 24.81, 0.85, 6), (100, 25.06, 0.85, 6),
         (100, 29.73, 2.1, 2.1), (20, 29.73, 2.1, 2.1), (20, 34.49, 2.1, 2.1), (100, 37.39, 0.85, 6)],
        [(100, 14.3, 1.6, 1.02), (100, 16.3, 2.1, 2.1), (20, 18.13, 2.1, 2.1), (100, 20.48, 2.1, 2.1), (20, 25.28, 2.1, 2.1),
         (20, 26.19, 0.75, 2), (100, 27.6, 2.1, 2.1), (100, 28.52, 2.1, 2.1), (20, 35.14, 2.1, 2.1), (100, 36, 1.6, 1.02),
         (20, 37.04, 0.75, 2), (20, 37.44, 0.75, 2)]]
BURSTS = {f"10.{burst[0]}.{20 * agent + n}.7": (agent, *burst) for agent, bursts in enumerate(PLAN) for n, burst in enumerate(bursts)}
CUSTOMERS = """customer,prefix,host_pps,subnet_pps,prefix_pps
idle,198.18.0.0/16,90M,90M,90M
a,10.20.0.0/16,20k,90M,900M
b,10.100.0.0/16,100k,90M,900M
"""


class Agent(mixed_rig.Router):
    def __init__(self, cluster, began, turn, poll, first_turn, first_poll):
        super().__init__(cluster, "sflow", scan=turn)
        self.poll, self.next_scan, self.next_poll = poll, began + first_turn, began + first_poll

    def sample(self, at, host, *rest):
        if host[0] == 10 or detect_rig.CONTROL:
            super().sample(at, host, *rest)

    def tick(self, now):
        super().tick(now)
        if now >= self.next_poll:
            self.next_poll, self.sequence = self.next_poll + self.poll, self.sequence + 1
            header = rig.words(5, 1) + socket.inet_aton(self.address) + rig.words(0, self.sequence, self.up(time.time()), 1)
            self.send(header + rig.words(2, 108, self.sequence, 1, 1, 1, 88) + bytes(88))


with detect_rig.cluster(CUSTOMERS) as cluster:
    edge, began, latest, sent = detect_rig.Edge(cluster, 0.3), int(time.time()) + 2, 0, dict.fromkeys(BURSTS, 0)
    agents = [Agent(cluster, began, *timers) for timers in TIMERS]
    for tick in range(4500):
        now = tick / 100
        time.sleep(max(0, began + now - time.time()))
        for host, (agent, worth, start, times, length) in BURSTS.items():
            while sent[host] + 0.5 <= min(now - start, length) * times * worth:
                agents[agent].sample(began + now, socket.inet_aton(host), "udp", sent[host], 100)
                sent[host] += 1
        for agent in agents:
            agent.tick(began + now)
        latest = max(latest, time.time() - began - now)
missed = [host for host, (*_, times, _) in BURSTS.items() if times > 1 and host + "/32" not in edge.seen]
if latest > 0.09:
    detect_rig.broken(f"the turns were up to {latest:.2f} s late (missed: {missed})")
detect_rig.finish(not missed, f"{len(missed)} floods were never blocked: {missed}")
