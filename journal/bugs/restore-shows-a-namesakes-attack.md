# After a restore, a token showed a namesake's attacks

**Found by** an independent, model-run test of restores.

**How it showed.** After a backup, a customer left and its name went to a new one, which was attacked. The backup was restored. A new token for the first customer then showed the second's attack, incident and minutes.

**Cause.** Records and minutes outlive a restore, and go by name. The restored state has lost the change that parted the two customers.

**Fix.** The state keeps the second of its latest change, and a restore notes the time from then until itself as forgotten. A customer's token gets no window or minute that touches such a time, and no attack that lies wholly inside it. A period's report that an operator makes for a name leaves out those of these attacks whose targets are not that customer's. Either summary then says that it has gaps.

A controller's start does not date the state, since one on a backup can start before it learns what it lacks. Each controller commits an empty change once an hour, so that a quiet cluster's backup is dated too.

**What was considered.** Starting every token at the restore would hide all earlier history. Finding the reused names in the saved minutes and records would hide less, but it must be finished before any token is answered, and a replica that is down can hold the only evidence. It would also miss a namesake on the same prefix.

**Cost.** After a restore, no customer's token shows the time since the backup, or up to an hour and a minute before it. That also goes for a restore that only renews the keys. A backup from an earlier release is dated by its last event of a rule or entry in the audit log, and that release's own restores are not noted. Operators still see everything, and can send the reports. The state grows by two numbers for each restore.

**Since then** [customers have ids](../customer-ids.md), and this rule serves only what earlier releases stored.

**Tests.** `a_search_for_a_names_holder` in `crates/control/attacks`, and `ops/restore_shows_a_namesakes_attack`.
