# With a file capability, a node aborted on Linux before 6.4

**Found by** a model-run tester, on real processes.

**How it showed.** After `setcap`, a node panicked as it started, on an imitation of such a kernel.

**Cause.** rustix read the program's path from `/proc/self/auxv`, which such a process may not open.

**Fix.** rustix now asks the C library.

**Test.** `regressions/upkeep/capable_program_panics_on_an_older_kernel.py`.
