# A returning replica dropped the service

**Found by** a soak of the checker, and traced by a model-run tester.

**How it showed.** Just after a replica came back from a cut, 9 of 12 rules that had spared their services gained a match for all of the service.

**Cause.** For a service of 18 s, the profile found its plateau in the idle time before it, and said that the target had no usual traffic. The service then looked like a rise that cost nothing to match, and siblings may never remove a foreign match.

**Fix.** A replica that has seen no service discards its own choice when it meets a rule that states a collateral. Under a foreign rule it ignores an empty profile. Generations still have no ancestry, so a cut-off replica that has seen the service can replace a rule that it never saw.

**Test.** `regressions/matches/returning_replica_drops_the_service.py`.
