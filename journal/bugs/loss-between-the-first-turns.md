# A datagram lost between an agent's first turns got a host blocked

**Found by** new seeds of dual export.

**How it showed.** One export with no flow times, sent once a second, got 0.75 times a limit blocked by itself. That was 4 of the first 1,250 new seeds, one of them after a collector's restart.

**Cause.** Lost datagrams excuse the time that they would usually fill. The usual pace was not known yet, so they excused the whole second, and the next turn's samples were all placed at one moment.

**Fix.** They excuse no time until the agent's rhythm is known.

**Cost.** A loss in a prompt agent's first fifth of a second adds its length to the next samples' slack.

**Tests.** `one_export_that_loses_a_datagram` in `crates/collect/collector/tests/streams/seeded.rs`.
