# An admin's blackhole passed to a customer that had not opted in

**Found by** a model-run tester.

**How it showed.** A sync gave a prefix with a forced blackhole to another customer. The blackhole stayed, and nothing named it.

**Cause.** A forced step needed no row's consent, whoever came to own the row.

**Fix.** It is forced only on the customer for which it was given. Under a new owner it ends, unless that has opted in.

**Test.** `a_forced_blackhole_passes_only_to_an_owner_that_has_opted_in`, and `regressions/rows/blackhole_passes_to_the_new_owner.py`.
