# One version of a saved minute

Agreement gives a minute one version only while some disk remembers it. After three replicas had run on empty disks and one was restored, [60 of 150 answers had a second version](bugs/two-versions-of-a-saved-minute.md).

| option | verdict |
| --- | --- |
| A new disk saves no partial minute from before its making. | Not built. After a long outage it would discard minutes that only the collectors have. |
| Collectors say which minutes were saved. | Taken. It is exact, but a collector that restarts forgets. |
| A replica that starts compares its newest minutes with its siblings'. | Not built. A sibling that is away at that moment keeps its version. |
| The version on two of three replicas stands. | Wrong, since the backup is always outvoted. |
| The fuller version stands. | Not built. It could change a minute that was saved as partial. |
| Every inventory has a digest, a difference is halved down to single minutes, and the version that was made first stands. | Taken. It alone gave 150 right answers of 150. |

The digest is of each minute's merit, which is its status, its packets and its records. Heads have had that in every release, so no minute is read and no format changes. Two versions with the same merit are not told apart.
If the second version had more, the first is marked superseded.
