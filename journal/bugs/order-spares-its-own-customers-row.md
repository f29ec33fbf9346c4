# An operator's drop spares the customer's own inner row

**Found by** an independent, model-run test of the connectors.

**How it showed.** A customer had a /16 with `blackhole_bps`, and one server in it had its own row for a higher limit. An order with `--match 'udp src-port 123' --drop` on the server's /24 was installed, but NTP to that server passed at nftables and FlowSpec edges, in every run. Neither `rules add` nor `rules` mentioned it. An inner row with `action = rate-limit` was spared too.

**Cause.** `policy::interior` and `Guard::correct` spare every inner row that accepts less than the outer one, whatever the rule does. That suits an automatic blackhole, but not a filter with its own action.

**Fix.** Such orders [reach into those rows](../terms.md#orders-and-rows-that-accept-less).

**Test.** `edges/order_spares_its_own_customers_row`.
