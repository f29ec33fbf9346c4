# A controller took up to 48 s to return while thousands of attacks went on

**Found by** a model-run soak.

**How it showed.** With 1,900 attacks and syncs of 200 ms, one controller took 17 s to be ready.

**Cause.** It copied every ongoing attack from each peer, with a sync for each batch. It served meanwhile only if they were over 2,000.

**Fix.** It saves 32 batches with one sync, and serves after 2 s of copying if it has its disk and the others are whole. It now takes 5.4 s.

If all restart together, none can vouch for another, so each waits for its copies. With 2,000 attacks on three full cores that took 10.2 and 10.8 s, against 12.0, and was mostly processor time. Serving sooner would let an operator replace the only disk that has some record. Copying only the seconds that a controller lacks was not built.

**Test.** `stress/controllers_return_slowly_under_many_attacks`. With `--all` it shows what is left.
