# Floods between pulses, and across a step

## The problem

Twice a limit for two seconds is owed a block. It was missed [behind an agent whose traffic pulses](bugs/pulses-hid-floods.md), and [across one step of an IPFIX clock](bugs/one-step-hid-a-flood.md). In both, a doubt that protects innocent hosts was slack or a fence, which such a flood cannot bear. It can bear 1.8 s of [caution](caution.md).

## Pulses

Pulses send the same samples as an agent that stalls again and again. So once they are likely, the backlog that it may have is only caution. Its windows stay as partial as they were.

| pulses are likely after | result |
| --- | --- |
| counters whose values show that no packet passed | Not built. Real agents cache them, and one interface's say nothing of another's. |
| counters in the middle of a silence, from an agent that sends at once | Kept. Counters at a gap's very edge show nothing, since a stall can begin or end with them. |
| one run of 1.5 to 10 s between two silences | Three tests of starved agents failed. |
| the same only if the agent sends at once, and else two runs | `worlds` had two new false blocks in 1,000, each after two stalls, and `starved` rose from 74 to 83. |
| two such runs, or one that began from idleness | Chosen. |

So an agent that was busy, falls silent, and then carries only a pulse wave still hides its first two pulses. They equal one stall and two.

## Steps

A trace showed that the fence took up to a second of the flood, and the rest had a second of slack. But a prompt router's records passed within its lag of their arrival, whatever its clock says. So just after a step they are placed there, and the slack becomes caution.

| placed by arrival | result |
| --- | --- |
| after any step, unless the datagrams have paused | No flood was missed, and ten tests failed. A delay that ends passes for a step ahead, and crowds the arrivals. |
| only while the newest flow does not gain on the arrivals | Five failed, with datagrams 250 ms or more apart, since one of those holds too much. |
| only for routers that send every 100 ms, and never onto time that is filled | One flood in 600 was missed. The datagram that showed the step had only flows from before it. |
| with the distance taken from the second datagram | Chosen. |

A router that sends less often, or holds flows for over 1.3 s, is as before.

## The result

These are failures in 1,000 seeds from 910,000,000. The first three rows had 100 seeds before.

| check | before | now |
| --- | --- | --- |
| `pulse_wave` | 94% | 0 |
| `beside_counters` | 16% | 0 |
| `step_in_a_flood` | 22% | 0 |
| `worlds` | 6 | 6 |
| `agents` | 9 | 9 |
| `starved` | 74 | 75 |
| `rationed` | 94 | 94 |
| `uneven_steps_with_no_twin` | 11 | 11 |
| `lasting` | 3 | 3 |
| `three_quarters`, `windows`, `cancels`, `agent_stalls`, `cache_steps`, `rationed_crowd`, and the `:close` and `:single` forms that were run | 0 | 0 |
