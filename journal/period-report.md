# A report over a period

## The problem

To answer "what did you stop for us last month?", an operator had to page through `/attacks` and add it up, and would lose the bounds on the way. Vectors took one more request for each attack.

## What is read

| option | why not, or why |
| --- | --- |
| The search that lists attacks | It unpacks and parses each story, on three controllers, and sends them all to one. |
| Running sums for each day and customer | Records are revised by late export and by merging, and a sum cannot be merged twice. Periods would be whole days, and percentiles rough. |
| **The heads alone** | Chosen. A head gained about 30 bytes: its incident, its outcome, when it was installed, and its main vectors. |

The others were not built. A controller reads its own heads, 2,000 at a time so that saves get their turn. It has copied the others' ended attacks, so it asks them only for those that ended
since five minutes before its last copy. Reading its own alone would have been silently low behind a cut.

One real record was copied 100,000 times over 29 days, for 5,000 customers in 20,000 incidents, on three real controllers. These are three requests each, on a development build and a machine at twice its cores' load.

| request | ms |
| --- | --- |
| all customers | 611 to 724 |
| one customer | 432 to 546 |
| the list of incidents | 542 to 569 |
| one of today's incidents | 13 to 18 |

One customer's report reads every head of the period, so an index by customer is the next step if that is too slow.

## Time to block

Nobody records when a flood's first record left a router. Giving the time from the detection alone would show 20 ms for a block that took 300. So the report gives two ends: that, and the time from the
start of the last second that is known to have been under the limit. Five real floods of 2.7 to 3.9 times their limit got lower ends of 16 to 24 ms, and upper ends of up to 2.0 s. That is honest but wide.
A replica could date the onset to 25 ms in its proof, which was not built. Percentiles are taken of each end apart, and an unknown upper end sorts last.

## Peaks

Attacks that overlap have a joint peak, but that needs every curve. The report gives the highest peak of any one attack, and says so.
