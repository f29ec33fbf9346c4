# Screens and messages that misled

**Found by** model-run testers.

**How it showed.** A link at 98% was charted at 47% of its speed. A second tab showed an old plan as current. A link's warning named no customer and gave no time. An attack's drops were painted over. A mistyped customer had had no attacks, an address inside a rule had "no rule", and `replace` did not mention the routers.

**Cause.** Only the warning counted the frames' overhead, the settings never learned of a new plan, and the rest were oversights.

**Fix.** A link's figures include framing. The stream carries the plan's number, so a customer's rows are read again and a preview says that it is out of date. A link's page lists its warning's customers. The commands name the missing customer, the wider rule and the new address.

**Test.** `seeing.test.js`, `settings.test.js` and `ops/commands_hide_what_is_missing`. The order of painting and the words of `replace` have no test.
