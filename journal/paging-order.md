# The gravest page goes first

**The problem.** PagerDuty takes about 120 events a minute, and pages were sent in order of arrival. In a test with 120 filtered customers, the page for a flood that was not blocked came 64 s after its alert. Nothing showed the wait: the backlog's metric counted only events, and a page is not one.

**Options.**

| option | why not, or why |
| --- | --- |
| Work out every waiting page at each call, and send the gravest. | It needs no state, but walks thousands of subjects under the ledger's lock twice a second. Not built. |
| Rank a subject by its incident's gravity when it comes up. | The queue would still hold subjects that need no call, so its length would be no backlog. It would also miss a rule that no edge has, which is critical and has no event. Not built. |
| Work out the call when a subject comes up, and queue it by that call's severity. | Chosen. A subject comes up at each event and whenever it is watched, so it moves forward as it gets graver. The severity is the one that PagerDuty is told, from one function. |

A script's bans have no severity, and so keep their order. Resolutions go last, since a page that stays open a minute too long costs less than one that is a minute late.

**Test.** `in_a_storm_the_gravest_page_goes_first_and_the_rest_wait_in_order`.
