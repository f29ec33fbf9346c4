# Deleting attack records did not restart their recording

**Found by** a model-run reading of redb's design beside the code.

**Cause.** redb gives back only its file's free tail, and the test for room counted only the file system's free space. So a lower `retention_days`, which the manual offers as the cure, could leave recording off.

**Options.** redb's own statistics walk every tree inside a write, which is too slow to do twice a minute on gigabytes. Counting all that was ever deleted as room would count it twice once the file had shrunk, and let the records eat the Raft log's reserve. The fix notes what the records took when the disk last had room, and lets them come back to nearly that.

**Tests.** Those in `attacks/src/room.rs`.
