# A drop was refused for packets that were only redirected

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A host had an order for UDP and a diversion by a FlowSpec redirect. A drop of `udp src-port 123` was refused as already in force, and the router went on redirecting it.

**Cause.** An order that follows the row was taken to do the row's action always, but it gives way to a diversion.

**Fix.** Such an order holds no drop if a diversion is ordered or the row accepts one. Elsewhere the refusal stays, since it tells an operator who meant to narrow the rule that nothing was let through.

**Cost.** In a row that can divert, that operator gets no such refusal.

**Tests.** `a_drop_adds_to_an_order_that_follows_the_row`.
