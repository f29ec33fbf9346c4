# A flood of long flows had no past to be compared with

Found by an independent, model-run test of routers and detection, with real softflowd and an active timeout of 15 s. The rule took the host's steady ESP and left a weak UDP flood.

**Cause.** A replica counted on a backfill for only the ten seconds that every collector owes. The flood had begun before that, so nothing had a known rise, and the protocols were ranked by weight.

**Fix.** Each alarm says for how many seconds its collector has forgotten nothing, and the past is known that far back. This adds a byte to an alarm.

**Still open.** A collector keeps about four million records. If that is less than the timeout, the past is gone and the choice is a guess: `known_issue_a_busy_collector_tells_a_weak_flood_of_long_flows_from_the_steady_one`.

**What failed.** Adding the export lag to the longer reach took it back past a collector's start, after which a router's past counts only from its first record. A wider search for the onset changed no test, and was left out.

**Tests.** `exports::a_rule_takes_the_long_flows_that_are_new_and_not_the_steady_one` fails without it. The script is `flow_cache_rule_takes_innocent_protocol`.
