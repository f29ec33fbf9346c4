# What a BGP sync may conclude

Testers showed with GoBGP and BIRD five ways in which `sync --from-gobgp` removed a row that was in use, or added no new one. Either lets floods pass, while a row that stays too long does no harm. So each doubt now keeps rows. The options below were weighed by argument, and only the chosen ones were built.

## When time counts against a missing row

| option | what it misses or costs |
| --- | --- |
| Record failed looks too. | It mends one script. An outage between two runs of cron still counts. |
| Remember which neighbours announced each row. | It writes a list for each of 500,000 rows every round, and a router that has gone for good still holds its rows. |
| Forget a lost neighbour once no row is missing. | If two routers announce a prefix, and one is down when the other withdraws it, the row goes. |
| **Count only between looks that saw the very same sessions.** | It is chosen. A session is known by its neighbour and the second at which it began. |

Neighbours are listed before and after the routes, since a session that ends in between takes its routes along. A dynamic neighbour is remembered after GoBGP forgets it. One that is taken out of GoBGP's file is not, and the dynamic ranges tell the two apart.

It costs two small calls a look. Each flap loses the interval that it falls in, so with a daily cron and daily flaps no row goes. A disabled neighbour, or a dynamic one that has gone for good, stops removals until an operator acts, and the sync says so. A dynamic neighbour that was down before the first look cannot be known.

## Whose an empty path is

RFC 6811 gives it the speaker's own AS. Taken plainly, that would have been a new bug. A carrier also originates static routes for its customers, and routes that divert their traffic. Each would have been claimed twice and got no row, or been taken from its customer. So this origin yields wherever the nearest row or matching route is somebody else's.

## What a refusal holds up

Sending only unowned prefixes again would still hold up every prefix inside the carrier's own aggregate. Asking for the rules in force would repeat the controller's check in the client. So the list is halved until the refused parts stand alone. Once the rest is in, k refused parts cost 2k - 1 requests a round. Rows that are gone are never halved, since that would slip past the guard against large removals.

All this ran against GoBGP 3.10. For version 4 we only compared the fields' numbers with its definitions.
