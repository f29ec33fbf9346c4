# The transport between nodes

At the carrier load, 60 collectors each send 12 replicas a delta every 20 ms: 36,000 messages a second. The
same connections carry plans and summaries of many megabytes. The whole cluster has about four cores.

The figures are from `cargo run --release -p floodwall-process --example fanout`, with real TLS on loopback, on a
32-core AMD EPYC virtual machine that was compiling at the same time (load average 9 to 53). Each is one run of
ten seconds, so differences under a tenth mean nothing.

## What a message costs

The guess beforehand was some 25 µs a message for both ends. The first run of `fanout 60 12 3000` took 59 µs,
which is 2.1 cores: half of the budget before any record is counted. The profile showed two things.

**Handshakes were a sixth of all samples.** `rcgen`'s default key is P-384, for which `ring` has no fast code.
That is a cost at start-up and after a partition, not in the figure above, but those are the moments when one
controller takes several hundred handshakes at once. Keys are now P-256.

**Wake-ups were a third.** Collectors' ticks are out of phase, so each message woke a sleeping aggregator, and
the sender paid for the interrupt too. Encryption was 2%.

| receiver | senders | cores | µs a message | delay p50 | delay p99 |
| --- | --- | --- | --- | --- | --- |
| wakes for each message | out of phase | 2.30 | 64 | 0.25 ms | 3.4 ms |
| polls at most every 1 ms | out of phase | 1.46 | 41 | 0.68 ms | 1.7 ms |
| **polls at most every 2 ms** | out of phase | 1.25 | 35 | 1.2 ms | 2.3 ms |
| polls at most every 4 ms | out of phase | 1.18 | 33 | 2.2 ms | 4.3 ms |
| wakes for each message | in phase | 1.36 | 38 | 0.32 ms | 4.4 ms |
| polls at most every 2 ms | in phase | 1.09 | 30 | 1.7 ms | 2.6 ms |

Two milliseconds buys nearly all of the saving for one millisecond of the time to block, and does not depend
on the senders' clocks. It is a hook in the aggregator's runtime, `nap_between_polls`, which sleeps away from
`epoll` so that arrivals have nobody to wake. The other rows come from changing `NAP` and the example's `phase`.

What is left is flat. The kernel has 56% and no function has 8%. Tuning will not remove it; only fewer
messages will.

The controllers had the same trouble in another form. With 150 idle enforcers (a debug build, two runs each),
each used 7 to 9% of a core on pings and reports alone. The event loop was the future given to `block_on`, which
on a multi-threaded runtime has a thread of its own, so every message crossed threads twice. Spawned as a task,
it uses 3.4 to 4.0%.

## Large messages beside small ones

With one ordered stream, whatever follows a large message waits for all of it. There were three ways out.

- A second connection for each peer doubles handshakes and keepalives, and makes "is it up?" two questions.
- Letting small messages overtake large ones by size would let a change to the rule set overtake the whole set
  that it applies to.
- **Two lanes in one connection,** chosen by the sender, in chunks of one TLS record. `TCP_NOTSENT_LOWAT` keeps
  the kernel from queueing megabytes of bulk ahead of the next urgent chunk.

With 20 MB sent once a second (`fanout 1 1 300 urgent` and `bulk`), small messages' p99 was 14.0 ms in the same
lane and 4.3 ms in the other. Loopback flatters the first: at 1 Gbit/s that message alone is 160 ms.

Plans are pulled by digest, not pushed. Three controllers would otherwise each send every node the same plan.

## Noticing a dead peer

After a process has been stopped for ten seconds, its timers can fire before it has read its sockets, and by the clock every peer is dead. So a silent peer is first
suspected, and given up only if it is still silent a tick of 300 ms later. All of a node's connections share their ticks, so hundreds of them cost one wake-up. A connection
[sleeps through](fan-out.md#fewer-wake-ups) the ticks at which nothing can be due.

Nothing on the way to a block waits for this verdict, since deltas and evidence go to all three recipients
anyway. That is why the limit can be a slack two seconds.

A full queue closes the connection and does not drop a message. Roles can then rely on "no gaps between `Up` and
`Down`", and have one recovery path and not two.

## Changes to the rule set

The first idea was one set on each node, which takes a change from whichever controller is first and asks for
the whole set on a gap. But controllers batch commits differently: one sends 5→7 and 7→9, another 5→8. The
change 5→8 cannot be applied to version 7, because a rule that came at 6 and went at 8 is in neither of its
lists. In a burst of floods nearly every change would be a gap, and 400 enforcers would keep asking for whole
sets. So a node mirrors each controller's stream, which has no gaps, and goes by the highest. No request for a
resend exists.

## Where the seam is

The simulator's seam was first drawn at whole messages. That needed a second implementation of queues,
membership, liveness and reconnection, and would have left the real one out of every simulation. It is now a
byte stream, and the network in memory is one file that delays bytes. It cannot reorder or duplicate messages
within a connection, but neither can TCP.
