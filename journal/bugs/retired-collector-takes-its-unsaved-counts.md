# A retired collector takes its unsaved counts with it

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** A collector is retired and stopped, and every node restarts in good order before that minute is saved. The windows that it fed are then refused, and the minute is saved as partial, without its records. That happened in both of two runs.

**Cause.** Replicas keep unsaved counts only in memory, and get them again from the collectors after a restart. A retired collector never returns.

**Fix.** None was tried. The replicas would have to keep those counts on disk, or a retirement would have to wait until the collector's last minute is saved.

**Test.** `ops/retired_collector_takes_its_unsaved_counts`, which is expected to fail.
