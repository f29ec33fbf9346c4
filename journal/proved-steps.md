# A step up needs a proof

**Problem.** Slack, doubted records and chance each [blackholed a flood under its size](bugs/doubt-raised-a-step.md). A first block is safe from all three, so a step should ask what a block asks.

**Choice.** With each reading near a size, a replica tells how much of it is unproved. What is proved is the highest limit that some span of 1 to 30 whole seconds surely exceeds, in samples that are not doubted, and against which it beats chance. That is worked out for all of the target's traffic and for what its rule hits, and the larger shortfall counts, so usual traffic lends no weight to a flood. The controller takes it off the size in the best of the three seconds. Steps down, quiet seconds and records go by the readings as before. No span is longer than the 30 seconds before a step down, so an old flood cannot raise the rule again.

**Options that were rejected by argument, and not measured.**

- More seconds in a row would delay every step, and a backlog can drain for longer than any such number.
- Lower readings would end rules early, since doubted traffic must hold a rule.
- A proof in each of the three seconds would add its time to theirs.
- A proof for each class would never pass a flood that is spread over many.

**A wrong guess.** The first build took a ruled flood's sums to be at hand. They travel as totals, which are all marked as doubted, so a steady flood at 1.05 times a size was never proved, and what seemed proved fell each second. The test of floods that must step up caught it. Rows with a size now keep their sums while the replica can afford them, and totals are taken at their word. The other choice for totals was that the heaviest floods never step up.

This design was [replaced](what-is-sure.md) after 0.7.0.
