# Rounding raised a description's rate, and a load named the wrong limit

**Found by** an independent, model-run test of connectors and reports.

**How it showed.** An unsampled flood of 300 packets a second was described as 350 to 424. Under an operator's order, a flood at 3.2 times its customer's total read "3.2× host".

**Cause.** The samples of about 1.4 s stand for one second, so each was worth 0.7 packets, and each was rounded by itself. The load's name came from the rule's proof, and an operator's rule has none.

**Fix.** What rounding takes from one sample goes to the next, in reviews too. A load is named by the limit that it is measured against. Neither costs anything.

**Tests.** `portions_of_under_a_packet_a_second_keep_their_sum`, and "a flood that meets an order" in `totals.test.js`.
