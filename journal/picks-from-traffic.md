# A total's picks are a function of its traffic

## The problem

A total ranked its targets in four tiers by how and when they had risen, and remembered each pick's peak. A flood that had grown by less than half ranked with the services, so the busiest row was blocked. A waiting pick outlived a flood that was smaller than its host's service. A controller let one replica's picks stand in for another's for only 1.5 s.

## The design

Targets rank by the share of their traffic that is surely new. Waiting picks are derived again at each repetition, and every message has all of them. A controller lets a pick that it has taken stand in for another of about its load, with no timer. It therefore never cuts a message between two picks.

One thing is remembered: a waiting pick's usual load. The logs reach back 160 s, and after a longer pause the flood would be its own baseline.

## The wait for more samples

Picks waited for more samples until their flood was 1.85 s old. An independent check found a round of rules that came 1.06 s after its proof, where a second is promised. The wait now ends 0.88 s after the proof.

Ending it at 0.75 s, while still picking only what was surely needed, gave 5 rules where 9 were. With both ended together, one first round in 40 at a worth of 20 is two rules short, where none was. After 2.7 s, the rules were too few in 34 of 300 runs at that worth, as before, and in 17 at a worth of 100, against 21.
