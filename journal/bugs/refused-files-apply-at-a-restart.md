# Files that `reload` had refused became the plan at a restart

An independent model-run test of the operator's tools found this on 0.6.0.

A stale download from the dashboard removed a later customer and its rule. A policy under which no rule fits was taken in the same way.

Only the command line read a download's first line, and only `check` and the API asked whether a rule fits. The controllers now read that line wherever they take files, and a start asks the same question as a reload.

The test is `files_that_a_reload_refuses_are_refused_at_a_restart_too`.
