"""With no flood and no fault, pmacct's sFlow gets a host at 0.74 times its limit blocked when a neighbour's traffic starts.

Input: the turns that real pmacctd's sfprobe sent in 95 s, each within 3 ms. A host has an even 740 packets a second against a
limit of 1,000. Other traffic of 740 a second comes for 3 s in every 5.37, so the agent's buffer fills between its timer's turns.
With --control the buffer never fills, and the same samples leave on the timer alone.

Right: the host is never blocked (D5, D6).
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

# Each turn's millisecond, its samples for the host and for others, and its uptime.
TURNS = """
310,741,402,31 1310,737,0,32 2310,743,59,33 3122,605,605,34 3310,131,133,35 4124,611,608,35 4310,133,131,36 5123,607,609,36
5310,129,75,37 6310,744,0,37 7310,740,0,38 8261,711,502,39 8310,25,29,40 9123,611,607,40 9310,133,131,41 10122,607,608,41
10310,132,132,42 11310,741,211,42 12310,734,0,43 13311,746,266,44 14121,606,607,45 14310,133,131,46 15121,607,609,46
15310,133,131,47 16301,737,476,47 17310,738,1,48 18310,746,0,49 19141,614,599,50 19310,123,123,51 20122,608,610,51
20310,133,131,52 21122,608,609,52 21310,132,132,53 22310,742,16,53 23310,740,0,54 24310,740,458,55 25121,607,606,56
25310,131,133,57 26121,608,608,57 26310,133,131,58 27310,741,284,58 28310,740,0,59 29310,740,177,60 30122,605,606,61
30310,131,133,62 31122,611,607,62 31310,132,132,63 32182,651,565,63 32310,84,0,64 33310,746,0,64 34310,740,0,65
35202,656,551,66 35310,84,84,67 36121,607,607,67 36310,132,132,68 37122,608,608,68 37310,132,132,69 38310,741,107,69
39310,740,0,70 40310,740,370,71 41122,606,607,72 41310,134,130,73 42122,606,610,73 42310,132,132,74 43311,741,371,74
44310,741,0,75 45310,738,101,77 46122,609,608,77 46310,131,133,78 47122,608,608,78 47310,132,132,79 48122,609,605,79
48310,129,33,80 49311,744,0,80 50310,740,0,81 51243,695,518,82 51310,43,41,83 52122,609,609,83 52310,133,131,84
53122,607,609,84 53311,131,133,85 54310,742,179,85 55310,740,0,86 56310,736,296,87 57121,611,606,88 57310,130,134,89
58121,608,605,89 58310,134,136,90 59310,741,444,90 60310,740,0,91 61310,740,14,92 62122,606,607,93 62310,133,131,94
63121,606,606,94 63310,135,135,95 64121,606,608,95 64310,133,119,96 65310,741,0,96 66311,740,0,97 67310,740,473,98
68121,607,606,99 68310,132,132,100 69122,608,608,100 69310,132,132,101 70310,741,269,101 71310,736,0,102 72310,744,207,103
73121,607,606,104 73310,131,133,105 74121,609,607,105 74310,131,133,106 75221,682,534,106 75310,54,0,107 76310,746,0,107
77310,740,0,108 78161,636,578,109 78310,103,101,110 79121,607,609,110 79310,132,132,111 80122,609,606,111 80310,132,132,112
81310,741,63,112 82310,740,0,113 83310,740,399,114 84122,604,605,115 84310,136,134,116 85122,607,605,117 85310,130,134,117
86310,743,343,117 87311,740,0,118 88310,740,118,119 89122,604,603,120 89310,135,135,121 90122,603,607,121 90310,135,135,122
91121,609,607,122 91310,129,15,123 92310,745,0,123 93310,734,0,125 94221,687,532,125 94310,58,56,126 95122,607,611,126
95310,133,131,127
"""
turns = [tuple(map(int, turn.split(","))) for turn in TURNS.split()]
if CONTROL:
    seconds = [[turn for turn in turns if (turn[0] + 600) // 1000 == second] for second in range(96)]
    turns = [(some[-1][0], sum(turn[1] for turn in some), sum(turn[2] for turn in some), some[-1][3]) for some in seconds]
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/24,1000\n") as cluster:
    agent, began, latest = rig.Sflow(), routers_rig.next_second() + 1, 0
    for at, own, others, uptime in turns:
        agent.uptime, count = lambda uptime=uptime: uptime * 1000, own + others
        samples = [agent.plain(HOST if n * own // count != (n + 1) * own // count else OTHER, length=120, rate=1) for n in range(count)]
        datagrams = [agent.datagram(samples[first:first + 6]) for first in range(0, count, 6)]
        time.sleep(max(0, began + at / 1000 - time.time()))
        for datagram in datagrams:
            cluster.send(agent, datagram)
        latest = max(latest, time.time() - began - at / 1000)
    time.sleep(1)
    rules = [(rule["target"], round(rule["detected_at"] / 1000 - began, 2), rule["measured_load"]) for rule in cluster.api("/rules")["rules"]]
if latest > 0.1:
    rig.broken(f"a turn left {latest:.2f} s late")
rig.finish(not rules, f"blocked, with the second and the load: {rules}; turns left at most {latest * 1000:.0f} ms late")
