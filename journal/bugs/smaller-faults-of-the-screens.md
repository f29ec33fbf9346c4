# The screens' smaller faults

**Found by** an independent, model-run test of the dashboard and the reports. None of the fixes costs anything.

| what was wrong | fix | test |
| --- | --- | --- |
| An edge with no counters had dropped 0. | Its drops are unknown. | `drops_that_are_only_exported_are_not_taken_for_none` |
| A complete minute said nothing of drops. | Each table of traffic says what it counts. | `totals.test.js` |
| A replacement's review said that earlier orders stay, and cancelling lost the form. | The words follow the tick, and a button goes back. | `matches.test.js` |
| A click on Report, a date with no time and Past's customer were lost, and all reports had one name. | Each is kept or explained, and a file is named by its customer and period. | `totals.test.js` |
| A user whom the proxy's groups refuse got no reason. | The form gives it. | `customers.test.js` |
| Limits omitted totals and protocols. | They are listed. | `totals.test.js` |
| An old link named its minute by number. | It gives the date. | `totals.test.js` |
| Outcomes and interfaces' names were cut off, panels shrank, and a phone hid tabs and states. | They wrap, and a main panel keeps about six rows. | `totals.test.js` |
| Two routers were three exporters, and a drained collector was red. | Health counts the addresses too, and allows for drains. | `routine.test.js` |
| "Ended" was the last rule's end, an ended alert did not say that it was one, and Evidence omitted vectors in silence. | Each says so. | `totals.test.js`, for the last two |
| Huge rates and lives gave a parser's error. | The forms bound them. | `totals.test.js`, for lives |

Traffic does not mention a drain, since the [manual](../../docs/nodes.md#planned-work) says that a drained node is no problem.
