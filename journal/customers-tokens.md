# A customer's token sees only what has been opened to it

## The problem

Every token covered every customer, so a carrier could show a customer an attack only by sending a file. A `customer` filter on each route would not do. Another
customer shows in a rule's `except`, in a flood's sources and so in its matches' text, in a network's count, and in the proof of a rule whose target has changed hands.
The carrier's total is in every window, and errors name its nodes.

## The options

| option | outcome |
| --- | --- |
| Each handler checks the token. | A new route or field is open until somebody remembers it. Not built. |
| A second API and dashboard for customers, with their own types. | The compiler would keep it closed, but every screen would exist twice. Not built. |
| One layer narrows the request, and sifts the answer by lists of open routes, topics and fields. | Chosen. Anything new is closed, and the dashboard is the same one. |

The price is that a customer's answer is parsed and written a second time, and so is each event for each of its viewers. That was not measured. An operator's request costs one more lookup.
The lists go by a field's name at any depth of one route's answer, so a new field that takes an open name is open. The test that walks the OpenAPI document is there for that case.

Narrowing needed one new scope, a customer's part of a network. Refusing any network with another customer inside would have told of that customer, and would have shown an earlier owner's saved minutes.
Saved cells carry the name of their time, so the new scope has neither fault.

One thing still leaks in principle. Light hosts are counted to within a thousandth of all traffic, so which hosts are listed says something of the carrier's total.

## A name is not an identity

Tokens, records and minutes all went by name, so a reused name showed each customer the other's data.

| option | outcome |
| --- | --- |
| A column of ids in the customer file. | No existing file has one, so the default would stay unsafe. Not built. |
| Number each customer, and store that with every cell and record. | Saved minutes never change, so those of earlier releases would have no number. Not built. |
| Show only what lies in the customer's present prefixes. | A customer would lose its own past with a prefix, and a namesake on the same prefix would get another's. Not built. |
| Note the second from which a name has been nobody else's, and end its tokens when it is given out again. | Chosen. All stored data already has a name and a time. |

The plan must show when a name is given out again. A gap is not enough, since one reload can rename a customer and reuse its name, or swap two names. Keeping any address is not enough either: the namesake may be nested in the renamed customer's row. So a customer must keep a row, or split or join one that goes to nobody else.

Two pairs cannot be told apart. A customer who is removed and put back gives the same files as a new one with that name and prefix. One who changes all its addresses in one reload gives the same files as a namesake elsewhere. Both count as new, which costs a token and the customer's own view of its past, and shows nobody another's.
A restore adds a third pair, which an independent model-run test met. A customer who joined after the backup and is put back gives the same files as a new one with the name of a customer who came and went in the lost history. That counts as new too, as `a_report_for_a_name_that_the_backup_lacks` shows.
A proxy's pattern cannot tell the former customer's users from the new one's if they have the same group. It stands for the present customer, since the proxy is believed about its groups.

The converter works the same out from the rows that 0.5.0 and 0.6.0 noted for each plan. Of changes under earlier versions nothing is known. The state grows by one entry for each name that has such a second, and keeps it.

Times alone did not survive restores, so customers now [have ids](customer-ids.md) as well.

## Trusting a proxy

| option | outcome |
| --- | --- |
| Trust headers from listed addresses, with the groups in `floodwall.toml`. | Any process on the proxy's machine becomes an admin, and the controllers could disagree until each has restarted. |
| Speak OpenID Connect. | It needs sessions, and a route from the controllers to the identity provider during an attack. |
| The proxy holds a named token, which lists the groups. | Chosen. Replication, expiry, revocation and the audit log come with it. |

A proxy makes the browser's credentials ambient, and the API reads JSON under any content type, so a form on another site could have added a rule. A proxied request that is not a read therefore needs a header which a form cannot send.

The test runs the manual's own nginx configuration, over plain HTTP on loopback. Its TLS lines and `auth_request` have not been run.
