# A moved rule's last seconds were read without their late records

**Found by** an independent, model-run test of detection, which named this cause. Its script turned right with [another fix](moved-rule-missed-its-floods-return.md), so a second script was written to see whether the cause was gone.

**How it showed.** Twelve ruled hosts each got a pulse of two flows, at 0.7 times their limit each. One flow was exported before a reload moved their rows, and one after. Seven rules ended 22 s into the next flood, after 50 quiet seconds. With other rows moved, none did.

**Cause.** A shard reads the seconds in which it had a target until they settle. Collectors sent it that target's records for only two seconds after the move. So each shard had one flow, and neither saw the pulse. The new shard's crossing saves a rule only if the late records are over the limit by themselves.

A second mistake showed in reading the code. A shard remembered only the last stretch that a target had spent elsewhere. After a third move it read the first stretch too, for which it had no records.

**Fix.** A watched record goes to every shard that had its target during the record's own time. The collector finds those in its plans, so this keeps no state, and holds after a restart, for a move there and back, and for an added shard. An earlier shard gets its copy as doubted traffic, which holds a rule and starts none. It lacks the prompt records since the move, so it could take floods on hosts for a carpet. A shard also keeps every move of a ruled target.

**Cost.** For as long as flow caches hold records from before a plan, each watched one costs a lookup in the earlier plans. Those of moved rows are sent twice. This was not measured.

**Tests.** Both tests in `crates/shard/alarm/tests/detection/moves.rs`, and `a_shard_reads_no_second_that_a_target_spent_elsewhere_however_often_it_moves`, failed before. The script is `rules/moved_rule_misses_late_part_of_a_pulse`.

**Not chosen.** A longer overlap would send the former shard all of a moved row's signs and sums for minutes, and a restarted collector would forget it.
