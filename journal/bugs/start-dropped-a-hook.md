# A restart could drop a hook that another folder had added

**Found by** a model-run reading of the code.

**How it showed.** A pull leaves changed hooks in `hooks-in-force.toml`. Controllers that all restart from that folder would take its files, which lack them, for an edit.

**Cause.** Only commands looked for that file.

**Fix.** A controller does not use such files, and the plan in force stands.

**Test.** `controllers_do_not_start_with_files_that_lack_a_hook` in `crates/front/floodwall`.
