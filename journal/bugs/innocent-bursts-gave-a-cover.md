# Neighbours' innocent bursts gave one flood a cover

**Found by** a model-run tester.

**How it showed.** At an edge with a stated pace, 1,000 hosts each got 60% of a limit in 0.3 s, and then one host was flooded. Its rule dropped all UDP to its /28.

**Cause.** Replicas name a host after a steep half second, with no test of chance. One proved flood in a row made every named host there count towards a storm for two seconds.

**Fix.** A named host counts only if one that was named within 300 ms of it has been proved. Each such proof after the first vouches for 32 others. Letting names lapse after a second was rejected, since a swamped replica proves later than that. Having replicas take names back would cost a reading of every victim. Many real floods that begin together with the bursts can still get covers, as nothing tells those from a storm in time.

The victims were also recounted almost without pause, which took a third of the leader's loop in a storm. They are now not counted while all have room, and otherwise every millisecond for each 256, or when the proved ones have doubled.

**Test.** `innocent_bursts_give_no_cover_to_a_few_floods_beside_them_or_to_many_that_rise_at_another_time` and `rules/innocent_bursts_give_one_flood_a_cover`.
