# Backups while every node runs

## The problem

A backup meant stopping a controller and a replica of each shard, and copying their folders. Nothing checked the copy, and nothing said when the last one was made. redb locks its file and rewrites pages in place, so a plain copy of a running node's file can be torn.

## Getting a consistent copy

| option | verdict |
| --- | --- |
| Copy every table inside a read transaction into a new database. | Not built. It needs code for each table, which the next new table would silently miss. It also needs room for the copy on the node, and keeps freed pages from being used again for as long as it runs. |
| Hold writes back while the file is copied. | Not built. A month of minutes takes hours, and a controller's writes are on the path of a block. |
| Ask for a file system's snapshots. | Not built. Operators cannot be assumed to have them. |
| Copy on write, in the storage backend below redb. | Taken. |

An image is the file as it was at one moment. While one is being read, a write first sets aside the old bytes that the reader has not reached. The result is what a crash at that moment would leave, which redb already recovers from, and the code knows nothing of any table. The same images let [a new program try its conversion](upgrades-at-one-moment.md) on a running node.

## The file

It is a plain tar archive, so ordinary tools can list it, and it ends in a SHA-256 of all that came before. A file that is cut short has no such end, and a changed byte gives another digest. A digest cannot show that a node's own disk was damaged, so the command also opens and reads every database before the file takes its name.

Replicas get only the read-only token, because an admin's token should never reach a machine that could not otherwise change the cluster. Nodes send at most 128 MiB/s.

## Restoring

The command runs on one machine, but the data belongs on several. `restore` therefore puts it into the bundles as `data/NODE.backup`, and a node takes that up once as it starts. The old folder is moved aside and never deleted. A replica keeps its own archive if that has most of the backup's minutes, since it then also has the newer ones.

## What was tried

`regressions/soak/backups.py` runs three machines' nodes with two shards, under floods, with a new rule every 100 ms and a new customer every 2 s. It kills a replica, takes a backup, and restores it twice: over the old data, and after every folder has been deleted. None of the 451 and 450 acknowledged rules, customers, audit entries, attack records and minutes was lost.

That backup had 1.1 MB. One of a month of minutes has not been timed, and neither has a block during one.
