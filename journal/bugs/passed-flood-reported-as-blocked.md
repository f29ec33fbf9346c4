# A flood that passed was reported as blocked

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Behind a flow cache, 4.8 million packets of UDP passed an alert-only host. An order on GRE there got 4.6 million of them in its record, as a blocked attack.

**Cause.** An alert beside a rule had only the seconds from its detection on.

**Fix.** It has those since the rule's matches last changed. The two records divide them by class.

**Test.** `a_flood_that_is_exported_late_is_its_alerts` in `crates/control/attacks`.
