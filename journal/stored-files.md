# Stored files: damage, full disks and later versions

Reading each store against redb's rules found three faults. Every commit was already synced.

| fault | effect | now |
| --- | --- | --- |
| Only three of the five stores set a damaged file aside, each with its own copy of the code. | An enforcer with a torn or unwritable `rules.redb` did not start, so its edge got no new block. A torn plan cache stayed useless. | `Disk::load` does it for all five, and an enforcer starts without its disk. |
| redb refuses every write after a failed one until it is opened again. The enforcer and the plan cache never reopened. | One full disk ended saving until a restart, which then began from old rules. | `Shelf` reopens. |
| The collector's format followed the wire version. | A change to any message would have left every collector unable to read or write its database. | It has its own number, and the kept folders guard the encoding of deltas. |

One node of each role was then started on eleven spoiled copies of its main file: cut short, zeroed, and with random
bytes in a page. All 44 starts served, and none panicked.

## Kept folders

A real cluster's folders name its ports in the Raft log, and a collector forgets templates after an hour. So the kept
folders are written and opened on simulated machines. They are real redb files, 24 kB in all when compressed.

The first version of their test cut the power 3 s after the spooled second, and found its counts exact but the window
partial. With 7 s it comes back complete, so its close had most likely not reached the spool.
