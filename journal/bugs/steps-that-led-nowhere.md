# Two sets of documented steps led nowhere

**Found by** an independent, model-run test of the operator's tools, and a later one.

**How it showed.** The upgrade from 0.3.0 said to set `no_sequence` while 0.3.0 still had to start, and `reload` and `pull` then pointed at each other. Replacing a machine after a power cut never gave a leader.

**Cause.** 0.3.0 does not know that key. The surviving controllers dial only addresses that they started with or have committed.

**Fix.** Both are fixes to the steps. The key is set after the first reload, and the messages name the way out. If the reload after `replace` finds no leader, the survivors are restarted with their new bundles.

**Test.** `regressions/ops/replace_after_power_cut_never_forms.py` takes the new step, and is right. The upgrade's order has no test.
