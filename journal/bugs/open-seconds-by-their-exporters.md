# Open seconds were valued by a guess, and not by the routers that they wait for

**Found by** an independent, model-run test of the ends of rules, three times over.

**How it showed.** After a burst of 2 s behind a 60 s flow cache, the rule ended 34 s after the flood came back. A slowly proved flood was held for the timeout of a router that never carried it. Behind a timeout of 150 s, a rule ended after 361 s.

**Cause.** A replica knew only that a collector was waiting, and not for whom. So it guessed whether a flood "comes late" from the traffic three seconds before its proof. That missed short bursts and took in slow proofs. The guess also valued the gap that marks a very long timeout, for a second full wait.

**Fix.** Twice a second, a collector names the exporters that it waits for, from which second, and their lags. A second is worth those exporters' peak shares, as any missing record is, and is read again once the flood's own exporters have passed it. The guess is gone. A timeout beyond the windows' wait holds a rule for that timeout, once. A share that no replica remembers is not zero.

**Tests.** `crates/shard/aggregator/tests/shard/awaited.rs`. The three scripts are now right: the filter stays, and the other two rules end after 63 s and 213 s.

**Where two promises contradict each other.** A rule goes 60 to 65 s after its flood, and never before 60 quiet seconds. Take a router that may hold a flow for T seconds, and a flood through it that stops at 0. In one world it is over. In the other it returns at 59 as one long flow, and its record leaves the router at 59 + T. The export is the same until then, so a rule that goes by 65 in the first world goes in mid-flood in the second, once T is over 6.
That holds whether or not the earlier records were long, and only for routers that carried the flood. So that much is kept: a rule ends one timeout of its own routers later. The simulator's deadline grew by the timeout for floods in long records. It now does for any flood that crosses a router with a timeout (seeds 43 and 151 were over it by 1 and 6 s), and a run lasts that much longer (seed 57).

**Still guessed.** Until a rule's first second has settled, no slow router has had its chance to show a share, so all count. That costs nothing up to a timeout of 60 s.

**Not chosen.** A new field in the delta would have needed a migration of the spool, for something that matters only while it is fresh.
