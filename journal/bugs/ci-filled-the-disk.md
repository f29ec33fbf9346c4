# The test run filled its disk

**Found by** a run of `.ci/run` on a machine with 18 GB free.

**How it showed.** Both release builds failed within two seconds of each other, and so did the dashboard's tests. Every script then failed for want of the program. The same commit had passed on a disk with more room.

**Cause.** The steps' own messages were not kept, so this is inferred from the sizes. The build folders took 17.8 GB, and the earlier releases' builds came on top. Of that, 8.3 GB were the compiler's incremental state, which a run never uses.

**Fix.** `.ci/run` turns incremental builds off. A run from a fresh clone then took 12 GB at its peak, and those three steps passed.
