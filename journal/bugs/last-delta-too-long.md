# A collector's last delta was too long to send

**Found by** a model-run tester, on real processes.

**How it showed.** After SIGTERM, the minutes had 56 to 62% of what a busy flow cache had exported. A delta of over 20 MB stayed on the spool for good.

**Cause.** A collector that stops sketches all that it holds, and a replica takes no message of over 16 MiB.

**Fix.** Any delta with over 4 MiB of sketches is split, and so is such a last delta that 0.8.0 has left. A collector that stops keeps 1 GiB of deltas, where it kept 128 MiB.

**Test.** `regressions/stress/large_last_delta_is_never_sent.py`.
