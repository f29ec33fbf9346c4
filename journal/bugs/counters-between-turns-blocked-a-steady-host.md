# Counters between an sFlow agent's turns blocked a steady host

**Found by** a developer who followed up a tester's lead about counters at random times.

**How it showed.** An agent sent its samples once a second, and only counters every 0.2 s. One second with no counters got 0.75 times a limit blocked. Counters at random times also hid floods.

**Cause.** Pauses and turns were measured between any two datagrams. With a usual pause of 0.2 s, an ordinary turn passed for a backlog, and was spread over time that shares a span with the turn before. A turn just after counters also seemed to stand for a few milliseconds, so a span could take two.

**Fix.** `crates/collect/exporters/src/timer.rs` measures a turn from the samples before it, and a pause that ends when the next is due is usual. A datagram with no samples is no turn until the next is 100 ms overdue. A stream that never sends such a datagram is judged as before.

**Tests.** The three `counters_between_` tests in `crates/collect/exporters/tests/routers/polls.rs`, and `routers/counters_between_turns_block_innocent`.

| failures in 2,000 seeds from 50,000 | before | after |
| --- | --- | --- |
| a steady agent gets 0.85 times a limit blocked | 440 | 45 |
| an agent that stalls gets 0.75 times a limit blocked | 443 | 44 |
| twice a limit for two seconds is missed | 159 | 0 |

**What failed.** Spreading a backlog only beyond the last turn's length left 22 of 1,000 false blocks in a simpler test, and missed more floods. Passing over every empty datagram for 950 ms made steady agents' windows partial, and missed a turn that was held over. Using the timer for every stream changed the evidence in one of 16 replays of pmacct, whose counters travel with its samples.

**What remains.** Most of the remaining blocks come a second after a first turn that counters had just preceded. Ignoring counters before a stream's first samples cut the two counts to 0 and 3. It was dropped because mix 31006978 then missed a burst of one second, behind a prompt agent that begins with the same bytes. The few blocks after a stall were not traced.

Other timers showed false blocks that need no counters, and that are older than this fix. By reading, a turn takes no room in its span if it has under 50 samples or comes during a stall. A 750 ms timer then puts a second and a half into one span. Giving such turns room would take evidence from weak floods, and was not tried for small turns. Turns in a stall [now take room](sflow-swings-blocked-steady-hosts.md). Counters still split turns of under 200 ms. The `known_issue_` tests in the same file show them.

**The mixes.** In 20,000 seeds of each of eleven tests, from 31,000,000, the same seeds fail with and without this fix and [the one for scans](scan-judged-before-its-end.md).

| failure | seeds |
| --- | --- |
| 0.75 times a limit is blocked in a disturbance | 5 |
| a flood of two seconds is missed | 1 |
| a burst of one second is missed | 9 |
| a flood is not blocked in time | 5 |
| a complete window is wrong in a disturbance | 25 |
| a steady router's window is partial or wrong | 1 |
| a window stays partial for too long | 24 |

In 2,000 steady caches, 13 had a doubted record or a partial window, where 12 had before. The new one, 31008001, has a doubted record.
