# An sFlow agent's queue is unknown for as long as it was silent

## The problem

A starved agent, whose speed follows its traffic, got 0.75 times a limit blocked, and put late samples into complete windows.
[Two](stopped-agents.md) [passes](caution.md) had narrowed that with more guesses about its pace. The tests excused most of those
blocks, by a criterion that had the tracker's own constants in it.

## Why no datagram can end the doubt

| candidate | why it proves nothing |
| --- | --- |
| Sequence numbers and the sample pool | They are written as a sample is queued or sent, and say nothing of its age. |
| Interface counters against the pool | Counters are optional, and usually come tens of seconds apart. It was not built. |
| `drops` | A queue that drops is full. Neither real agent counts a stop's loss there. |
| A datagram with room to spare | A throttled pmacct sends turns of 12 or 24 samples while thousands wait. |

So a queue that is never shown to be empty would be doubted for ever. But an agent that has lost its backlog is steady, and is owed its blocks.

## The rule

A disturbance may add its own length to a block. **So for that long after a stop, nothing is assumed of the queue.** Each sample
reaches back to the stall's start, in whatever order and at whatever speed it was sent, and no innocent traffic can cross. Whatever is
blocked later is also proved for the *twin*, which has the same silences and bytes and no queue, and whose time to be doubted has run out.

Three things stand beside it:

- The bound for the slowest harmful drain stays in force afterwards, since an even drain is the common fault and lasts up to three times
  its stall. There the safe side is taken, and a twin's flood waits.
- An agent that has sent a backlog and slowed down is believed sooner, as before. The simulator and real pmacct are owed those blocks.
- The doubt is ten seconds at most, or an outage of an hour would hide floods for another.

For each run that is blocked or has a wrong window, the tests play the twin and compare a hash of every datagram and its arrival.
`hidden.rs` excuses a block only if the twin's flood is proved with all of that doubt granted. It excuses a window only if the twin's is
undisturbed. Just after a silence, the missing samples must also have come, or the window's precision must cover the error.

## What it gained and cost

Both columns have seeds 0 to 99 of each row of `worlds::table`, or the same recordings of pmacct. They were used while designing.

| | before | now |
| --- | --- | --- |
| runs that break a promise, of 1,400 | 19 | 1, which was mended afterwards |
| starved runs with a block that only a twin excuses, of 200 | 9 | 15 |
| starved runs with a wrong window, now excused by a twin, of 200 | 14 | 19 |
| floods missed at a worth of 100 in or near a slow drain, of 200 | 31 | 35 |
| the same of 213 behind real pmacct: steady, level or swinging | 0 | 0 |
| stopped for up to 3 s | 12 | 17 |
| the same, swinging | 92 | 80 |
| stopped and throttled | 21 | 41 |
| the same, swinging | 143 | 143 |

**The starved agent's blocks did not become rarer.** They are now shown to be the exception, one by one, and the seeds that were listed block
nobody. Some of the rise is the price of believing real Open vSwitch, which sends a few held samples after a stop. That had passed for a drain,
and three floods in the next seven seconds were missed. Believing it took the starved crossings from 37 to 44 in 1,000 seeds.
The new excuse is not the old one narrowed: on an earlier build, the old one refused 3 of the 54 blocks that the new one granted.

The queue was meant to shrink, and grew by about 170 lines. Its ledger of overdue time, its fastest speed and the aftermath's own test of pace
went, and the mends below came.

## What was tried

| tried | result |
| --- | --- |
| Assuming nothing for four times the silence | 60 of 1,000 swinging runs crossed, against 65. Two lasting floods late in a drain missed their deadlines, one by 6 s. |
| The same only once the agent has slowed or thinned | 63 crossed. Nearly all blocks follow a belief that a promise forces, so the length of the doubt hardly matters. |
| Advancing by the fastest speed seen | No difference beside the longest doubt. |
| Believing an agent that was thin for a while, once it is back at its pace | 51 crossed against 44, and no recorded flood was gained. |
| Waiting for two seconds of counters before an agent is idle | A flood after an idle spell was missed. |

## What else long runs found

About one sFlow world in 170 broke a promise, mostly with no starvation.

| fault | mend |
| --- | --- |
| A stall that a step back hid was believed again while its backlog was still in the span. | Both readings stay if a backlog has shown, and as caution for 1.5 s anyway. |
| The first slow turn after a delay got all of it as slack, or was fenced off as a step. | It waits for the next turn, which shows whether the path drains. |
| Counters between a buffer's turns passed for empty turns. A steady agent's flood was missed. | They are no turn until a second has passed. |
| A second stall went unseen where traffic had risen in the first. | Silences are judged by the present speed. |
| An agent was held up in the middle of a turn, and believed just before the rest came. | A second does not end ahead of an early turn. |
| Behind whole-second uptimes, the end of a delay crowded slow turns. | They get their usual gap as caution. |

The tests demanded four things that no export shows, and now allow for them. Those are a backlog of 15 samples or fewer, a delay that whole seconds
hide, a sample within 50 ms of its window's edge, and the drain of a stall of 100 ms or less. An agent with any of these is steady by the promises' own terms.

A prompt agent whose stall never shows is granted its twin's windows too, and one that holds two turns over between its counters its twin's block.

## New seeds

Worlds 90,000,000 to 90,019,999, of every kind of exporter, were new. **Thirteen failed, so the goal of none was missed.** The mends below came after that run, which was not repeated.

| what failed | runs | since |
| --- | --- | --- |
| Flow records: three crossings after steps both ways, and a flood that the run's end cut short | 4 | They are the clocks' matter. |
| 0.9 times a limit crossed in a steady agent's first seconds, since counters passed for turns. | 2 | mended |
| A steady agent's swings passed for a relapse, which hid a flood. | 1 | mended |
| A wrong window whose twin is undisturbed | 4 | Two have a test of their own. For the others, a window's precision need only cover its sample's way out. |
| A wrong window behind slow turns | 2 | listed |

No sFlow world blocked 0.75 times a limit without a twin. Mixes of the same range missed three floods behind thin agents in a slower path. **Two came from this page's
changes,** which took a few samples of chance, or overtaken ones, for a backlog, and are mended. The third failed before too, and is listed with a burst that an earlier range missed. That one was not traced.

## Two reports about pmacct

**A flood that met a pause was missed once.** In 42 recordings of that script's load, 41 missed none of 130 floods. In the other, the busy machine held
pmacct to half its pace for 3 s after a pause, so floods of two seconds took 3.4 s to export. Two were missed before these changes, and three after.
A host at 0.9 times its limit from the pause on could have sent the same samples. `probes.rs` has the turns of both kinds of pause. The first report's
datagrams were not kept, so this is its likely cause and no more.

**A block came 2.3 s after its IPFIX records.** It was recorded again. pmacct sends short flows two seconds late, and only its long ones show the time. When
those end 0.3 to 0.9 s before their scans, the headers cannot tell that from a step back, and all records wait. The block still comes within 3 s. It is not mended.
