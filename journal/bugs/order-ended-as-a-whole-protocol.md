# An order that ran out left a whole protocol dropped, or a gap beside another match

An independent model-run test of the fixes to matches found the first, which no release had. The second was found by reading.

A timed block of a host left all UDP dropped under a UDP flood. And an order's flood passed for a moment if a match that stayed was of the same protocol.

The controllers chose what to keep of the order, and they know traffic only by class. The replicas know its shapes, but took the flood for answered.

An order now gets notice before its end, by four seconds and the longest lag of its target's export. Edges go on applying it, and everything else treats it as gone. So an exported flood is proved and matched as any other is. Teaching the replicas to narrow an inherited match was the other option, but it would not have closed the gap.

Two cases cannot be told apart from their twins. If the drops are counted and not exported, a flood on one port gives the same counter as a flood on another, so any narrower match would let one of them through, and the order's part stays (`a_hidden_flood_that_only_ending_orders_can_have_dropped_keeps_them`). If they are neither counted nor exported, a flood and no flood send the same. Keeping the order would then be a false block after every timed order, so it ends (`an_order_ends_on_time_at_an_edge_that_neither_exports_nor_counts`).

The tests are `an_order_answers_no_flood_in_its_last_seconds_and_goes_on_filtering`, and the scripts `matches/order_ends_as_a_whole_protocol` and `matches/order_ends_over_a_second_flood`.
