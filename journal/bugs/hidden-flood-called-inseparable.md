# A coarse rule behind hidden drops was called inseparable

**Found by** tracing a storm on real processes.

**How it showed.** Rules that had begun with all UDP were called inseparable, which can divert their targets, though their floods had a length of their own.

**Cause.** A match whose traffic is hidden may not be given up, so the search could find nothing narrower.

**Fix.** Such a rule is inseparable only if a first choice on its samples would be.

**Cost.** One more search for such a rule.

**Tests.** `a_rule_that_stays_coarse_behind_hidden_drops_is_called_inseparable_only_for_a_mimic`.
