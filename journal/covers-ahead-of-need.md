# Covers ahead of need

**Problem.** One pulse on 10,000 hosts in 500 rows filled the budget of 3,000 with hosts' rules, and the leader then merged as few as it had to, again and again. With 150 ms between sites that made 10,219 changes of filter and 12,434 BGP updates, which is most of a minute for a router that installs 250 a second. The budget stayed full, so every other flood waited for a commit.

The mechanism is in [the internals](../docs/internals/storms.md).
