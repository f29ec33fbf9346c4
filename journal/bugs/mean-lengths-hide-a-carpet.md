# Mean lengths hide a carpet behind its hosts' matches

**Found by** an independent, model-run test of the fixes. It is open, and no fix has been tried.

**How it showed.** Records of two packets, of 720 and 1,450 bytes, went to hosts whose matches took 768 to 1,407. They came to 2.2 times the subnet's limit, and still passed after 8 s.

**Cause,** by reading only. For a wider target, a record whose mean length a match holds counts as stopped.

**Test.** `matches/mixed_lengths_hide_a_carpet`.
