# Elections fail between very distant sites

**Found by** the project's own simulator, as elections that failed for 10 to 20 s at round trips of 0.5 to 1 s.

**How it showed.** On the fake network, with the same delay between all nodes, the leader was killed in 20 seeds for each delay.

| round trip | median time to a new leader | longest |
| --- | --- | --- |
| 200 ms | 3.1 s | 3.4 s |
| 300 ms | 4.0 s | 9.5 s |
| 400, 500 and 700 ms | none in 60 s | none in 60 s |

**Cause.** By reading: a candidate's vote and each voter's are witnessed before they count, so a campaign takes several round trips, and the election timeout is 500 to 700 ms.

**Outcome.** It is open, and costs time and no right answer. `known_issue_a_killed_leader_is_replaced_at_round_trips_of_400_ms` shows it, and `docs/deployment.md` states the limit. A longer timeout would slow every failover. The bound on a campaign is also part of the proof that a restarted controller may vote, so it cannot simply follow the delay.
