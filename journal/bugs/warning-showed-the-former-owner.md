# A warning showed a customer the former owner's traffic

**Found by** a model-run tester.

**How it showed.** A row passed from bolt to acme, whose added traffic raised an `unusual` warning. acme's token read bolt's sources, ports and rates in its description.

**Cause.** A warning was described from the last 75 or 300 s by the present owners. Only `describe` asked when the customer had gained its addresses.

**Fix.** A warning's question ends a minute after the customer's last gain, as `describe`'s does. If that leaves under ten seconds, it takes the last ten, whose specimens have times, and only flows that began after the gain. Waiting out the minute instead would have left the first warning after a handover with no description. Each question now also uses the plan of its own moment, and an `unusual` warning follows its customer to another row when its target changes hands.

**Test.** `a_question_reaches_back_to_no_flow_from_before_a_handover` and `api/warning_shows_the_former_owners_traffic`.
