# Hidden floods passed an audition, and two records lay outside their bounds

**Found by** the simulator, and traced by a model-run tester.

**How it showed.** Narrower matches let a stopped flood through (seeds 5000890046 and 5000890095). A curve overstated a second (4000890029), and another's upper end was too low (4000890247). Seed 2000890055 called a filter unlisted for too long.

**Cause.** An audition tested for a hidden flood only at a remembered load of 1 or more, and those were 0.87 and 0.90. An enforcer put all that it had counted while it waited for the time into its first second. Hindsight compared only the summed drops, which had moved to edges that hide them. The last seed's check took an added shard for a witness, which the product never does.

**Fix.** The busiest limit is always tested. A count that took longer than a second is marked as early. Hindsight adds each counter's rise. The check counts only the first shards.

**Test.** Those seeds are in `crates/testing/simulator/tests/failed-seeds.txt`.
