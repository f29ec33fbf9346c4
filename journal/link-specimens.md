# Links have specimens of their own

**Problem.** A link's warning and its order used detection's specimens. Those are drawn by a row's limits, leave out trusted sources and unowned addresses, and are kept for ten seconds from their arrival. So [they measured other traffic than the link's count](bugs/link-order-took-the-wrong-rows.md), and behind a cache of 30 s they showed seven times the truth or nothing.

**Choice.** A collector draws the records of each declared link by their part of its speed, at 500 a second for a full link, and keeps at most 160,000. A record stands for its flow's rate from its arrival on, for as long as the flow had lasted. Each byte then counts once, short flows count at once, and long ones are level between exports, with no need to know the timeout. A flow that has ended lingers for its own length, which no export can tell from one that goes on.

**Rejected by argument.** Weighing the rows over the newest settled seconds would be exact, but a minute old behind a cache, and blind to a new flood of short flows. The ten-minute profile has no flows' times, and its periods do not fit a cache's. Dating a record back by the span of the question leaves a gap just before each export.

**What it costs.** Each record of a router with links takes one more look-up and one random number, and the specimens take up to 12 MiB. Other routers pay one look-up for each datagram.
