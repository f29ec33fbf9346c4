# `attacks show` failed with a customer's token

**Found by** an independent, model-run test of customers' tokens.

**How it showed.** For an attack through a router that gives no interfaces, the command said "invalid type: null, expected f64".

**Cause.** Withheld fields become null, and so did an entry in a map of numbers.

**Fix.** The entries of closed lists are left out of those maps.

**Cost.** Nothing.

**Test.** `a_closed_list_has_no_entry` in `crates/front/api`.
