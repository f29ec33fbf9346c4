# An order that ran out in mid-flood left a gap

An independent, model-run test of the dashboard found this.

The edge had no route for 0.2 to 0.7 s, until the flood had been proved again.

A flood that an order stops gets no matches of its own, so the rule ended with the order.

In an order's last second, the part of it that stops a proved or counted flood now becomes the rule's automatic matches. An edge that neither exports nor counts its drops shows no flood, so there the order's end acts as a look.

The tests are in `lifecycle/expiry.rs`.
