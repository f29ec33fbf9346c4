# Undisturbed windows are partial for a handover

**Found by** the checker's soak, in [the final check](../final-check-0.7.0.md#long-runs).

**How it shows.** Sixteen windows were partial for a handover between two collectors, with no fault under way. For fourteen, the routers were under 50 ms late.

**Cause.** It has not been traced.

**Fix.** None was tried.

**Test.** The checker's `soak --seed 60601 --seconds 1800` showed it once.
