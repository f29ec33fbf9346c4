# A changed total ignored the long flows that spanned the change

**Found by** an independent, model-run test of customers' totals.

**How it showed.** Twice a total came for 30 s behind a flow cache of 30 s. Two seconds in, a reload set the total, or lowered it from 151 to 150 kpps. There was no rule and no alert, in 4 of 4 customers. A lasting flood was blocked one timeout late.

**Cause.** What a row got before it came under its total is no evidence. A record that began before that moment was left out whole, where a host's limit counts its later part.

**Fix.** Such a record is cut at that moment, and its later part counts. Each row is cut at its own moment, so this also holds for a row that joins a customer with a total.

**Cost.** For 160 s after such a change, the changed rows' logs are read twice whenever their customer is judged. Traffic before the change is still unknown, so a total that is set in mid-flood picks the heaviest rows, and may take a busy innocent one. That now happens behind flow caches as soon as it does behind prompt routers.

**Tests.** `long_flows_that_span_a_reload_count_towards_the_new_total`, and for the opposite fault `what_long_flows_carried_before_a_reload_counts_towards_no_new_total`.
