# What a steady stream's datagram costs

## The problem

From its datagram to its place in time, a record cost about 170 ns of a collector's 860, besides the kernel's receiving. The aim was 60.
The crate's benchmark had hidden much of that, since its datagrams were full and its times regular. `exporters/examples/intake_costs.rs`
replaces it with six of the carrier's own routers. On those an sFlow record cost nearly three times a flow record, because seven samples
bear a whole datagram's fixed cost.

That cost had no hot spot. By source line, thirty files had 1 to 7% each: finding the stream, duplicates, the sequence, two clocks, the
queue, lags and placing. So no tuning of one observer could matter. Work had to be left out.

## The rule: nothing may change

The observers are where most wrong answers have been, and each of their rules came from a seed that failed. So every change here had
to give the very same records, places, verdicts and health. Three checks hold it to that.

| check | what it covers | result |
| --- | --- | --- |
| `intake_costs digest` | 18 runs of 20 s: four formats, caches, and paths that lose, repeat, reorder, stall and delay | equal to the digests from before |
| `experiments/rig-digests.patch` | 19,623 seeded rigs of the exporters' tests, with every kind of disturbance | equal, rig by rig |
| `floodwall decode` | the public captures | equal, byte for byte |

A unit test also plays an agent on a faulty path with and without volleys.

## What was done

| change | what it leaves out |
| --- | --- |
| one `Batch` for each datagram | A call for each run of equal times, which was nearly one a record. The exporters also lost a type parameter. |
| volleys (`stream/volley.rs`) | The clock, the placer, slack and lags, for an sFlow datagram in the same millisecond as the last by both clocks. That is three in four of a carrier's. |
| `place_steady` | Each flow's own questions about fences, slews, doubt and closed windows. They are asked once, of the earliest and latest times. |
| `observe_in_step` | The holes, and the rival ways of counting, where a proved sequence has its very next number. |
| hash maps for exporters, streams, senders and agents | Five B-trees with keys of up to 60 bytes. They are still kept in order, so no result depends on a hash. |
| decoding in place | A record that was built whole spilled half of its fields to the stack. A flow went from 212 instructions to 139, and an sFlow sample from 527 to 312. |

| load | records a datagram | ns a record, before | after | instructions, with batches alone | after |
| --- | --- | --- | --- | --- | --- |
| the carrier's mix | 12.8 | 178, 190 | 104, 122 | | |
| the same with flow caches | 12.7 | 188 | 126 | | |
| IPFIX | 24.5 | 106 | 84 | 725 | 540 |
| NetFlow v9 | 28.3 | 111 | 89 | | |
| NetFlow v5 | 26.3 | 89 | 73 | | |
| sFlow | 6.9 | 292, 286 | 145, 150 | 1,764 | 1,002 |

The times are from a crowded machine, in release builds of 9e3c960c and of the change. Instructions are callgrind's. **The aim of a third was
missed:** the mix costs three fifths of what it did.

By themselves, in instructions for an sFlow record, volleys saved about 350, decoding 215, the sequence 60 and the check for copies 40. For an
IPFIX record, decoding saved 73, placing 38, the passes over times 21, and the sequence and copies 20. The maps saved next to none with six routers.
Batches were not timed alone, since their gain is in the collector's loops.

## What failed, and wrong guesses

- **One check for the whole datagram, in place of every observer,** was the plan. It cannot give the same results. A flow's end moves
  its clock's front, an sFlow datagram's samples feed its agent's queue, and a later fault is judged by what those have learned. Only
  the clock of an agent is told nothing new, and only within a millisecond.
- **Skipping the second observation of a header** was nearly right. It still moves the time before which nothing can be unsent, and it
  differs where one of three rounds has just ended. `Clock::is_at_rest` lists what must hold.
- Joining a millisecond's datagrams into one would have skipped more. It was not built, since it changes what disorder the front sees.
- Branches in place of flags in the pass that sifts records saved 2 instructions of 27.
- Wall time was of no use on a crowded machine, where one build took 117 or 216 ns by which core it had. Old and new ran at once on
  one core, by their threads' own time.

## What remains

Of an sFlow record's 1,000 instructions, 310 are decoding, 120 the check for copies, which must hash every byte, and 110 the queue. About
170 more could go if a volley also skipped finding its stream and following its numbers. Of a flow's 540, 140 are decoding and 145 are
four passes over its times and counters, of which a column of 32-bit times could save about 85. Each of the two would gain about 7 ns a
record, which is under 1% of the cluster.

The kernel's 117 ns are mostly first touches of buffers that another core filled. Only a ring avoids them, and that needs privileges. An
`AF_XDP` socket would also have to check checksums, join fragments, stamp arrivals itself and survive an upgrade. It was not built.

A collector with 1% of its load still takes about 30 ms a second, or 0.7 ms a tick. Six writes to replicas are 18% of that, their TLS and the runtime 17%, and
waking 6%. The rest is code that has left the caches since the last tick, and no function of it has 2%. Longer ticks would save it, and would make every block later.
