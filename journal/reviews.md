# A change meets the state that its review showed

## The problem

A model-run test in a browser opened the review of a block, changed something elsewhere, and confirmed. A review that said "rate limit" installed a drop, and another blocked an address that had since gone to another customer. The only check was the revision of the target's rule. A rate limit inside a wider drop was also said to let traffic through.

## Options

| option | verdict |
| --- | --- |
| Send the plan's version too. | Any customer's change would refuse every open dialog, and a large carrier makes ten a second. It also misses suppressions and wider rules. |
| Send each fact back in a field of its own. | Programs written for 0.7.0 would stay unchecked, and each new fact would change the API and the log. |
| Compare in the API, before proposing. | A change can be committed between that check and the block. |
| Make the review's `revision` a digest of what it showed, and take it again in the ledger. | Chosen. No request or command changes its shape, and a program that already sends the revision gains the check. |

None of these needed measuring. The digest is one hash for each review or change.

## What is in the digest

It has the owner, the row's action and steps, what the rule would spare, the suppression, and the rule's id, revision and step. Matches that a flood adds to the rule are left out, or nobody could block by hand in an attack that keeps changing. A review of a request has only the wider rules that override that request. A review of a bare target has every wider rule, and the dashboard uses one for a withdrawal.

One bit tells a digest from a rule's revision, which still checks the rule alone. Twenty bits are the rule's own revision, so a refusal can still name the colleague who changed it. The whole is under 2^53, which JavaScript holds exactly.

An automatic rule that begins between a review and its block now refuses that block. 0.7.0 took it, but its review had not said that a rule would be taken over.

## What a review takes for usual

A review used to take the last ten seconds, unless they were over a chosen limit. So a flood in a row with no limits, or one under its limit, was "100% of the usual traffic" after half a minute. It now reads the collectors' profile, as the detector does. A rise that stays under the limit has the same records as a new service. The review calls it the flood, since that is why an operator asks, and says that it may be a service.

## The audit log

The log's words for a block were chosen in the API, which does not know the row's action at the commit. They are now chosen as the block is applied, with every order that gave way. A reload's entry names up to twenty customers. A search for a customer also returns the reloads that have too many to name, since it cannot rule them out.
