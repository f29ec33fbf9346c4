# A script's first rule could get an `unban` and no `ban`

**Found by** a test of the hooks that failed once on a busy machine.

**How it showed.** `scripts_get_json_or_fastnetmons_arguments_and_users_text_stays_text` saw other calls than a ban and an unban. Its output was not kept, so the cause below was found by reading, and then shown by a new test.

**Cause.** Until a script's first call is recorded, the end of a rule whose start was not in the same reading is taken for a ban that 0.4.0 made. That was also so if the start had been read a moment before.

**Fix.** A rule whose start is still waiting for its call is not taken for one of those.

**Test.** `a_scripts_first_rule_gets_its_ban_though_it_ends_just_after_its_start_is_read` in crates/control/hooks, which failed before the fix.
