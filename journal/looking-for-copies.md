# Looking for copies among thousands of routers

## The problem

Every router's clues go to every replica at every tick. Each set had about fifteen hashes to look up in tables of 56 MiB, and every pair of copies was compared fifty times a second. Replicas spent an eighth of their time on that at the carrier's load, which has no copies. At a tier-1, with 2,000 routers of which a third export twice, one thread could not keep up.

`cargo run --release -p floodwall-aggregator --example copy_costs` plays such clues and parcels to one replica, with no sockets and no detection.

## What was tried

These are milliseconds of processor time in each second, with 2,000 routers. Each is one run on a machine of 32 cores at a load of 60 to 120, where a cache miss is very dear, so only the large steps mean anything. The last step also changed the example's allocator to the product's.

| step | no copies | a third export twice | of which clues | comparing parcels |
| --- | --- | --- | --- | --- |
| before | 428 | 1,917 | 807 | 626 |
| one compact log, feeds found by hash, and twins compared less often | 266 | 1,107 | 541 | 158 |
| naps, and a short way for parcels that are in place | 128 | 534 | 228 | 86 |

**The wrong guess** was that better tables would do. A log with chained slots takes 36 bytes for an entry in place of over 70, and forgets for nothing. That was expected to gain ten times, and gained under two, because fifteen look-ups still miss the caches fifteen times.

**Naps** (`dual/naps.rs`) make fewer look-ups. A copy has a feed's least series, and a filtered one soon has its least record. So only those two are looked up and remembered, until one turns up at a feed that is no known twin. A new feed is awake, as is one with few senders, long pauses or any other link. A filtered copy is linked a tick or two later than before, and `streams/naps.rs` holds that this is in time at 0.75 times a limit.

A filtered copy that is seconds late must meet records that its original has slept through, so those go into a log. At first each feed had its own, and indexed all of it whenever it woke. On a crowded machine, whose pauses wake feeds, that indexing was the largest cost left, and on a whole tier-1 the cold writes were the second largest. All feeds now share one log, and index only from the matching record on.

A flood of few distinct records matches at many routers by chance, and keeps them awake. They then cost what the second line does.

| not built | why |
| --- | --- |
| Settled streams send clues every 100 ms | By calculation, a copy that lacks every second record is then linked after 0.64 s, and lifts 0.75 times a limit over it after 0.67 s. |
| Collectors send full clues only when a replica asks | That adds a round trip, which is 150 ms between sites, to the 0.37 s that a lightly filtered copy leaves. |
| Each shard searches a part of the hashes | Every shard would wait for another's word before it could tell a copy from a flood. |
| Longer parcels for twins | A handover would come later, and so would a block after a collector's death. |

Clues travel with plain hashes, and with stamps that say only how much later they are than the last. A collector hashes a record with five multiplications, and one comparison passes over all but a tick's least.

## What stands in the way

A set of clues still touches about a dozen cold cache lines, most of them in its feed's own state. A parcel is a sketch of a tenth of a second, which costs far more for each record than a collector's common one, and both twins' are sent. The landmarks for copies up to five minutes late take about 70 kB for each feed, or 180 MiB at a tier-1.
