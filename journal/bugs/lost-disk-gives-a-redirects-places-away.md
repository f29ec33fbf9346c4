# After a lost disk, a waiting rule took a redirect's places

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** An enforcer at a full FlowSpec edge restarted with an empty folder. A redirect of three protocols turned `pending`, and two of them passed when it stepped down.

**Cause.** The fix in [restart-misreads-a-redirect](restart-misreads-a-redirect.md) gave a redirect of unknown width one place. Its widening then competed with the waiting rules in the order of their addresses.

**Fix.** Such a redirect gets the places of its whole rule first, if they are free.

**Test.** `a_redirect_of_unknown_width_gets_its_rules_places_only_if_they_are_free` and `regressions/edges/lost_disk_gives_a_redirects_places_away.py`.
