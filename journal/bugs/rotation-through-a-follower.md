# A reload that revoked every controller's key sometimes ended in doubt

**Found by** the project's own test, `the_command_line_does_not_trust_a_controller_whose_key_has_been_replaced`, which failed in 3 of 16 runs on a busy machine.

**How it showed.** `reload` said that the change "may or may not take effect", and no other controller had a leader.

**Cause.** The command asked the quickest controller. The leader cuts off revoked keys as it applies the plan, so a follower could lose its connection before it heard of the commit.

**Fix.** `reload` asks the leader first, if that answers at all. The test is unchanged.

**What failed on the way.** At first the leader had to answer `/healthz` with 200, and the test failed once more. A leader that has just started commits before it has copied the attack records, and so before it is ready.
