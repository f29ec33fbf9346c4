# A change in doubt was committed after a later one

**Found by** an independent, model-run test of clients.

**How it showed.** A follower's link closed as it passed a block on. The client got a 503, and withdrew the rule at the leader. The block arrived half a second later, and the rule was back.

**Cause.** The leader logged a proposal whenever it arrived.

**Fix.** The leader queues it, and [logs it only if the follower still waits](../changes-once.md). A change through a follower takes one more round trip.

**Test.** `a_command_that_was_given_up` in `crates/control/consensus`.
