# A row's move restarted the quiet count behind a flow cache

**Found by** the project's own simulator, seed 3021000042, once a reload no longer excused a rule's late end.

**How it showed.** A burst's rule went 119 s after it, with no fault. Its router had an active timeout of 10 s, and its row had moved 47 s after the burst.

**Cause.** The shard that a target leaves read its earlier seconds for ten more seconds. The last of them were still waiting for the router then, so their only readings allowed for the whole flood, and the count began again after them.

**Fix.** The ten seconds run from when the last window before the move has settled.

**Test.** `a_shard_reads_a_target_that_has_left_until_its_last_seconds_there_have_settled`, seen to fail first.
