# An edit that had been taken back returned when the controllers restarted

An independent model-run test of the operator's tools found this on 0.6.0.

An operator lowered a limit, copied the bundles and reloaded, and then put the limit back with `customer set`. Once each controller had restarted, the low limit was in force again, and usual traffic was blocked.

A base is the digest of a plan's texts, so it held again when those texts did. A start now passes over an edit whose files are on record after its base, since it has been made once. An operator who wants it again reloads.

The test is `an_edit_that_was_taken_back_does_not_return_with_the_files_that_made_it`.

A later independent model-run test found that this passed over too much: an edit that was made, undone and made again, each time by a restart. Files cannot be left over once every controller has started with others, so those are taken now. The test is `an_edit_that_a_restart_took_back_can_be_made_again_by_a_restart`.
