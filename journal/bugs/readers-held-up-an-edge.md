# Readers of an edge held up its blocks

**Found by** a model-run tester.

**How it showed.** 1,500 connections polled `GET /filters` at an edge with 2,500 filters. Floods waited 8.6 s, and the controllers gave the edge up as silent.

**Cause.** Each request built its own listing, on the one thread that installs filters.

**Fix.** An enforcer serves HTTP on a second thread. All who wait share the next listing, which is begun after they asked, and three times its duration passes before another. Unsent listings hold at most 16 MiB, and past that a reader gets a 503. Sharing alone would have left the writing of 1,500 answers on the installing thread. The slowest of 40 floods now takes 0.5 s. It costs each enforcer a thread.

**Test.** The tests in `enforcer/src/listings.rs`, and `stress/readers_of_an_edge_hold_up_its_blocks`.
