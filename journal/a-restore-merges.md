# A restore merges

## The problem

A restore of 0.8.0 chose. A replica kept its own folder or the backup's, by whether it lacked half of the backup's minutes. An old backup then cost a surviving replica all of its 1,430 minutes, and a newer one lost its last minute. A controller did merge its old attack records, but waited for ever if they were damaged.

## Minutes and records

| option | verdict |
| --- | --- |
| Choose better, such as by the newest minute. | Not built. Each file can have minutes that the other lacks, so every choice loses some. |
| Merge before the node starts. | Not built. A month is up to 120 GB, and the replica would detect nothing meanwhile. |
| Search the second file page by page, as a damaged one is. | It needs no new code, but takes eight minutes in a step of 250 ms. An intact replica would not be ready for 22 minutes after a restore that gave it nothing new. It is kept for files that prove damaged. |
| Read the second file's list of minutes, and take those that differ. | Taken. |

The second file becomes an *offer*: `minutes-newer-….redb` or `attacks-newer-….redb` in the node's folder. The owner merges every offer that it finds, and deletes each only when all of it is synced. So a crash or a second restore merely leaves more of them. Until then a replica answers 503, and not 404, for a minute that it lacks. The rule of one half is still there, but only picks the direction that is less work.

The folder itself is never renamed, since it may be a mount point. Only the log takes the place of another file.

## The plan

A backup kept the folder's edits that had never been reloaded, and controllers that all start with edited files take them.

The first fix had `restore` erase the folder's base, so that no files were taken. Three of 34 earlier scripts on restores then failed. The manual's own steps edit the machines before the start, and only a start may retire a collector whose routers are unknown. A reload after a restore was also refused, since nothing had given the folder its base back.

So controllers that have seen a restore begin refuse only files whose rows or policy differ. They go on refusing them at later starts until the files match or a reload has come, since a tester found that a second start applied the draft. A backup now has the plan in force as its files, with any edits beside them. Otherwise an operator who has replaced a machine, and must reload with `--force`, would apply the draft too.

## A backup's attack records

The API joins all controllers' records, and one follower's file lacked an attack's peak.

| option | verdict |
| --- | --- |
| Merge them into one file as the backup is taken. | Not built. A newer command would write its own format, which the cluster's release could not restore. |
| Keep every controller's file. | Taken. That part of a backup is three or five times as large. Each controller gets its own back, and they copy from each other as after any restart. |

## What remains

A backup's file with a wrong checksum is still refused as a whole. It is a plain tar archive, so its databases can be unpacked and restored as copies of data folders. A backup that passes over a damaged replica does not tell it, so that replica mends the minute only when a query or its scrub reaches it.
