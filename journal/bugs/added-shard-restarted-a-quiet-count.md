# Adding a shard restarted the quiet count of a rule that moved to it

**Found by** the project's own simulator, on seed 24000037.

**How it showed.** A subnet's flood ended in second 22, and an added shard took its row over in second 38. Its rule was still listed after second 90.

**Cause.** Collectors sent a new shard its first alarm a tick after it took over. A replica counts all that came before a collector's first alarm as lost. So the shard's first second lacked every collector, its shares of the flood were unknown, and that second could never be quiet.

**Fix.** Collectors send heartbeats to a shard as soon as they have a plan that adds it. It then stands as any shard does to which a row is moved. A new replica that is not up by then still cannot vouch for those seconds, and they still restart the count.

**Test.** `an_added_shard_restarts_no_quiet_count` in `crates/testing/simulator/src/staged.rs`, which was expected to fail before.
