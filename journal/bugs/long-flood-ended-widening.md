# After one long flood, counters never proved a miss

**Found by** an independent, model-run test of recent fixes.

**How it showed.** An unnamed program posted for each of two routers through a flood of 620 s. A later flood of which nothing was dropped was neither widened nor reported. No release had this.

**Cause.** The end of all drops lowered the count of pollers only in the last ten minutes' stretches, so the older count was lacking for good.

**Fix.** The census keeps running figures for its whole life, and the end of all drops corrects those.

**Test.** `a_program_that_posts_for_each_router_with_drops_has_a_complete_count_when_they_end`.
