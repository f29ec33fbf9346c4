# A long order's end took the service down

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A flood began 2 s into a block of 70 s. The rule that followed was `udp length 920; udp dst-port 4500`, and the second match was the service.

**Cause.** Collectors send specimens of what an order hits only when they are asked. So the seconds before the flood's proof, which came as the order ran out, showed no service.

**Fix.** Replicas already kept an ordered target's calm traffic for reviews. It now stands for whatever the order was stopping. That alone changed nothing, since each renewal had erased the part that the order hit. That part is now kept from the last description, and all of the service then passed in three variants that had each lost 88% or more. It can be as old as the order, and a replica that never saw the target calm has none.

**Test.** `matches/long_order_ends_over_the_service`.
