# Repeated short stalls of an sFlow agent get a steady host blocked

**Found by** an independent, model-run test of the fixes to sFlow. An agent with constant traffic and turns of 600 or 1,200 samples stalled several times for under a second, and caught up at 1.5 times its rate. A host at 0.75 times its limit was blocked. With turns of 600, that did not happen before [the fixes for swings](sflow-swings-hid-floods.md).

**Test.** `routers/repeated_stalls_block_a_steady_host` is expected to fail. The bug is open.
