# A storm left its victims' services dropped

**Found by** an independent model-run test of storms.

**How it showed.** Of 1,500 services, 714 were still dropped after 15 s behind hidden drops, and 68 behind exported ones.

**Cause.** Their rules began with whole protocols, though no deadline was near.

**Fix.** [Every first filter gets a search](../first-filters-in-storms.md), unless over 4,096 targets are warm.

**Cost.** Other blocks can wait for up to about a third of a second of searches. That is reckoned, not measured. A collector may read four times as many specimens in a tick.

**Tests.** `fifteen_hundred_floods_that_begin_at_once_get_narrow_first_filters` and `matches/storm_leaves_services_dropped`.

**Later.** Larger or denser storms outran a collector's descriptions, until [their victims borrowed matches](../borrowed-matches.md).
