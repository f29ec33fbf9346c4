# A short pause of pmacct hides floods

**Found by** an independent, model-run test of the fixes to sFlow. Real pmacctd was paused for 0.9 s every six seconds, and 6 of 130 floods of two seconds were never blocked. None was missed without the pauses, or before [the fixes for swings](sflow-swings-blocked-steady-hosts.md).

**Test.** `routers/sfprobe_short_stall_hides_floods` is expected to fail. The bug is open.
