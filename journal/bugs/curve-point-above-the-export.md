# A complete point of a curve was above the export

**Found by** an independent, model-run check of clients' records under faults.

**How it showed.** It was seen once. A point had 435,000 packets where 369,000 were exported, just as a cut healed under dual export.

**Cause.** It is not known. A second takes the most that any replica has read, so a replica that briefly counted both copies would explain it.

**Fix.** There is none, since it could not be reproduced. The same seed and faults were run three more times, and other seeds with machines, replicas and collectors cut off and restarted. Half of the routers exported twice, and every point of every curve was held against the export.

**Test.** There is none.
