# A former leader's late message reopened an incident

**Found by** reading the code. It was a known issue with no test.

**How it showed.** A leader was paused with a `trigger` on its way. Its successor delivered the rule's start and end, and then the first message arrived. The incident stayed open for good.

**Cause.** A leader checks that it leads just before it sends, but it can be paused after any check, and PagerDuty cannot refuse an old message.

**Fix.** The sender also looks afterwards, with a majority's read. If it was deposed or overtaken meanwhile and the rule has ended, it resolves the incident, until that succeeds. If the rule is still in force, its end is yet to come and will follow the late message.

**What no fix can give.** The late message itself cannot be stopped, so the incident is open for a moment, and stays so if the sender dies in that moment. A JSON hook knows such a repeat by its `id`, and Slack shows it.

**Cost.** Each PagerDuty `trigger` takes one more majority's read.

**Test.** `an_incident_that_a_former_leaders_late_message_reopens_is_resolved_again` in crates/front/floodwall/tests/hooks.rs, which failed before the fix. Its receiver holds the first message back.

**What is still open** is shown by `known_issue_an_incident_...`.
