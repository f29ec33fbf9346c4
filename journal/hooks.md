# Hooks: where delivery is remembered

**The problem.** A hook that opens a ticket or announces a route must hear every start and every end, whichever
controller dies. FastNetMon's way, read in its source, is a detached thread for each call, started where the
ban is decided. It never delays a ban, but a crash or a receiver that is down loses the call, and nothing orders
a ban before its unban. Nothing here was a question of speed, so the options were argued and not measured.

| option | why not, or why |
| --- | --- |
| every controller calls | No failover to get right, but three calls for each event, and existing scripts do not deduplicate. |
| the leader calls, from a queue in memory | Loses what is queued when the leader dies, which is the case that matters. |
| one replicated position for all hooks | What the ledger had first. It stays at the slowest hook, so each failover would replay up to 10,000 events to the healthy ones. |
| a replicated position for each hook | Chosen. It costs up to four small commits a second while events flow, and none when idle. |

The test for it kills the leader with one hook answering, one failing and one mute. It checks that the healthy
hook is not taken back to the first event, and that the failing one later gets the same events in the same order.

One run with the packaged program: 300 floods starting over 8 s, an HTTPS receiver on loopback, a second hook
refusing connections, and the leader killed half way, on a machine at a load of 100. All 300 were blocked. The
receiver had 310 calls for 300 events, with no gap and first arrivals in order. The median event came 55 ms after
its decision and the slowest, across the failover, 1,617 ms.

**A read before each call.** The position alone allows a wrong final state: a leader is paused with a ban to
send, its successor delivers the ban and the unban, and the old leader wakes and bans again. So each call is
preceded by a read that needs a majority. That costs a round trip for each event. It narrows the gap to a pause
between that read and the call, and cannot close it, so events carry a sequence number.

**Retrying for ever, in order,** lets one event that a receiver cannot take hold up all the later ones. Giving up
after some attempts would break at-least-once during any long outage. So the receiver decides: four statuses and
one exit code mean "this event, no", and all else is retried. FastNetMon ignores exit codes, so its scripts may
end with any, and for them every exit counts as heard.

**Hooks are not in the plan.** Everything else of this kind is replicated and reloadable. But a plan can be
uploaded with the API's token, and a command in it would turn that token into a shell on each controller. The
price is a rolling restart, during which controllers disagree about the hooks. That is why a leader keeps the
position of a hook that it does not know.

**Prefixes and FastNetMon scripts.** The public ones that were read pass their first argument to a router or a
mail. Given a /16, a blackholing script would take 65,536 addresses off the network, so wider rules are opt-in.

## One reconciler

Scripts that ban had come to be kept in line with a record of their calls, while all other hooks replayed a queue. The queue had
three faults. Past 10,000 events it was thinned, so rules that came and went were never heard of. A late message from a dead leader
reopened an incident for good. And it was sent as fast as the receiver answered: 100 posts to Slack in 0.3 s.

Now one core works out every hook's calls, and one loop makes them. PagerDuty keeps a state just as a script does, so it got the same record,
with the same repeats after a call whose end nobody saw. That also lets what is in force go first. At 120 events a minute, a storm of
10,000 rules is nearly three hours of queue, and a new incident would have waited behind it.

| for a hook that is far behind | why not |
| --- | --- |
| only compare what is wanted with what was told | It misses what came and went, and JSON hooks are promised every event, with the same bytes. |
| read what came and went from the attack records | Records have no changes and no sequence numbers, alerts' records are capped, and each controller has its own copy. |
| **keep older events in the ledger, compressed by the thousand** | Chosen. Every event stays as it was. Snapshots grow only while a hook is over 5,000 behind. |

The ledger still needs a bound, which is a million events, or about 80 minutes of 10,000 floods that each start and end every
100 s. Past it the hook gets a `sync`, and `status` says so. Incidents still end then, since their record does not depend on events.
With 992,386 events of operators' rules on random hosts waiting, the ledger's snapshot was 52 MB, against 3.9 MB with 19,814. Automatic rules carry
more and were not measured, so the pages are also bounded at 96 MiB. A snapshot is replaced only once the log has grown to match it, at 8 KiB an entry, so
52 MB is written once in about 6,400 commits and not once in 500. The bytes written for each commit stay the same, but commits wait for that one write. Keeping
the pages out of the snapshot would end that, and was not built: a controller that rejoins would need them sent apart. Removing the hook frees them.

The core follows events to know which subjects to look at, so only a new leader goes through every rule. Covers' members are still
worked out from the whole history, but only after an event that bears on a wide rule.

**A flood that begins inside a cover.** We believed that such a flood was not seen apart from its cover, and planned to ban the cover's busiest host.
But replicas judge a host by its own rule alone, so they were proving it all along, and the controllers threw the proof away because it changed no filter.
The busiest host would also have been one of many, with no test of chance. Now the proof is noted in the ledger if it would have started a rule, and the
script bans what is noted. That makes no event and no new version for the edges. A cover kept 256 notes, and now keeps 16,384, which is over a whole storm's victims. Past that, `status` still names the cover.

**A subnet's rule and a script that takes only addresses.** Take two scripts, of which one mails its argument and the other
blackholes it. They are configured alike and answer alike. For a carpet on a /24, the first should be called. Calling the second for 256
addresses blackholes hosts that are each under their limit, and calling it for the network's address stops nothing. So neither is
called, and `fastnetmon-cidr` is how an operator says which it is. Where no edge is real, `status` names the rule.
