# A paused enforcer invented a poller

**Found by** an independent, model-run test of recent fixes.

**How it showed.** One unnamed poller caught up after the enforcer had been paused for 20 s. Its rule had no quiet second 132 s after the flood. No release had this.

**Cause.** A post counts over the second after it, so one burst could raise two stretches in a row, which passed for more pollers.

**Fix.** The stretch in which a silence ends shows no more pollers than were known. A backlog that takes over 4 s to drain can still raise the next two.

**Test.** `posts_that_a_pause_kept_back_are_no_further_pollers` and `edges/paused_enforcer_invents_a_poller`.
