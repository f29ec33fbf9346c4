# A short pause of pmacct hides floods

**Found by** an independent, model-run test of the fixes to sFlow. Real pmacctd was paused for 0.9 s every six seconds, and 6 of 130 floods of two seconds were never blocked. None was missed without the pauses, or before [the fixes for swings](sflow-swings-blocked-steady-hosts.md).

**Cause.** The turn that ends a silence takes a second's room in its span, although the ration has already limited it and spread it over the silence. The next turns then find little room. Of 1,000 floods behind 200 seeded agents with such pauses, 73 at a worth of 100 or more are missed, and none if turns in a stall take no room.

**What failed.** Giving those turns no room let 0.75 times a limit cross it for 178 of the 200 agents. Exempting only the rationed turn that ends a silence cut the 73 misses to 2. It was dropped because it added one false block among 2,000 agents with random swings, and real pmacctd still hid two floods in one of two runs. Exempting it only after a silence of over a second added the same false block.

**Test.** `routers/sfprobe_short_stall_hides_floods` is expected to fail in most runs. The bug is open.
