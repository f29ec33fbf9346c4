# One prefix must not be one thread

## The problem

A row lived on the shard that its prefix hashed to. A broadband /11 with a third of all records then puts 2 times the mean on one of four shards, and 14 times on one of
forty, and a replica is one thread. The manual told the operator to split such a row, which also splits its limit and its line in every breakdown.

## Options

| option | why, or why not |
| --- | --- |
| more threads in a replica | It ends at one machine, and every part of the replica would need locks or a second level of sharding. |
| shard everything by /24 | It balances best. But every row's own limit would then be judged across shards, and every breakdown by prefix would need all rows from all shards. |
| **cut only the rows that need it** | Chosen. Hosts and subnets go by their piece. The row's own target stays with one *home* shard, which gets the whole row's signs, and its exact sums only while it watches the row. |

Pieces are equal and at least a subnet wide, so an address's shard is a shift and an index, and a subnet never spans two shards.

## Who chooses

| option | why, or why not |
| --- | --- |
| by hash of the piece, with no measuring | Kept for IPv4 rows of /13 or wider, so that the first seconds do not overload a shard. Alone it fails where the traffic is in one part of the row, as in an IPv6 /32 that uses one /38. |
| a command that the operator runs | An option is no fix. |
| each node, from what it sees | Collectors would disagree, and a window would not add up. |
| **the leader, as a plan** | Chosen. A plan already takes effect whole at one second, and windows already stay right when rows move. |

The leader reads one window by subnet every 15 s. It moves rows when two looks, 5 s apart, find a shard 15% over the mean. A subnet counts for a twentieth of a shard at most,
since a hot victim is one counter. A window that lacks a collector or a shard is not used, since a replica that is behind would look idle and be given more.

A moved target loses what its replicas knew of its flood's shares, so nothing that has a rule moves. A rule that starts in the six seconds before the plan takes effect can still move, as it can when a shard is added.

**Wrong guesses.** Pieces of an eighth of a shard seemed fine enough. And moves were allowed only onto a shard that stayed within 3% of the mean. On forty shards, a /38 in a /32
is 64 pieces of a fifth of a shard each, most of which then fitted nowhere, and the busiest shard kept 2.9 times the mean. Later passes now take any move that relieves it.

## What it must not disturb

- **Stored plans.** A place is stored inside its row, as a new variant, so a plan without places has the bytes and the digest that 0.3.0 gave it.
- **Operators' files.** A move raises the plan's version and keeps its digest. Files that were based on any version since the last change of files are still current. Of a run of moves only the last stays on record.
- **Short lists.** A cut row can top the carrier's list and no shard's, so shards never leave one out.
- **Learned limits.** Each shard saves the peak of its own pieces. Taken singly they would suggest a limit that blocks the row's everyday traffic, so they are added up, which is an upper end.
