# Dialogs, labels and searches said false things

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

| what was wrong | cause, and fix |
| --- | --- |
| The review of a block said "drop" for a diversion, and gave no rate. | The page guessed from the row. `/rules/review` now gives the `mitigation`. |
| A withdrawn rule said "not blocked until" after blocking was allowed. | The time came from the rule's end. It is now checked against the suppressions in force. |
| Allow and Resume promised a block at once in a pause or with alerts only. | The pulse now carries `alert_only`, which also has a banner. |
| The audit log did not say that blocking was turned off, and "withdraw" found nothing. | The entry says so, and the search covers the action, in any case. |
| Saving a customer failed for good after another had changed. | The dialog kept its old plan. It tries again if this customer's rows are unchanged. |
| An address did not find the rule on its network, nor its owner with a port or brackets. | Searches compared text. One function now reads a network from it. |
| A file in Latin-1 offered to rename customers. | It is decoded strictly, as UTF-8 or UTF-16. |
| A wrong network in a link read as stale data. | A refused stream now shows the refusal. |
| A light address had shares of 98% twice. | A share of an upper end is a dash. |
| A double click opened two dialogs, and a failed review "may still take effect". | One dialog opens for a title, and a review says that nothing changed. |
| A change of theme erased a new token. | It reopened the view, which settings do not need. |
| Health gave a silent router a lag, and called unheard nodes down. | They have a dash, and "not heard". |
| A router with no sampling rate left the page green. | It now counts as hiding traffic, and Health says "not counted". |

**Tests.** `crates/front/dashboard/tests/dialogs.test.js` has most, and each of its tests failed before the fix. The rest are in `live`, `reports`, `settings` and `unknown.test.js`.
