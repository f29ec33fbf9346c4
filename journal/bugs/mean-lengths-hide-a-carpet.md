# Mean lengths hide a carpet behind its hosts' matches

**Found by** an independent, model-run test of the fixes. [A third attempt](../what-a-record-hides.md) mended it.

**How it showed.** Records of two packets, of 720 and 1,450 bytes, went to hosts whose matches took 768 to 1,407. They came to 2.2 times the subnet's limit, and still passed after 8 s.

**Cause.** For a wider target, a record whose mean length a match holds counts as stopped.

**Attempts that failed.** Each ran once on real processes.

| attempt | this carpet | the same in records of three packets, with a mean of 1,207 bytes | [floods that their hosts' rules stop](stopped-floods-blocked-their-subnet.md) |
| --- | --- | --- | --- |
| Count such records as passing. | It was stopped. | It was not run. | Their /24 was blocked. |
| Do so only if the mean lies outside the lengths that the rule has surely hit. | It was stopped. | All 660,000 packets a second passed. | Only their hosts were blocked. |

The second mends only carpets whose means are badly chosen, so it is not in use. By reasoning, it could also block a subnet where one router counts link headers and another does not.
A record gives only a count and a sum, so such a carpet can have the same records as a flood that is wholly stopped. Only the edges' counters differ. Adding up their shortfalls over a subnet has not been tried.

**Tests.** `a_carpet_whose_means_lie_inside_its_hosts_matches_is_stopped` and `matches/mixed_lengths_hide_a_carpet`.
