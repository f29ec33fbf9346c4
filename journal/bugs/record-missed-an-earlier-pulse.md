# Behind a flow cache, a record left out an earlier pulse

Found by an independent, model-run test of the answers.

Two pulses, 5 s apart, left a cache in one scan. The record had 1.8 M of 6.8 M packets, and was marked complete.

**Cause.** The proof named the later pulse, and the search for the onset stopped at two quiet seconds.

**Fix.** The search goes on past quiet seconds for as long as their windows are incomplete or revised. Behind prompt
routers it thus stops about where it did. An earlier pulse that may not be the attack's own is left out, and makes the
record a lower bound. While a router is silent, a new attack costs a read of every window that is kept.

**Tests.** `a_pulse_that_is_exported_with_a_later_one` and `regressions/api/record_misses_earlier_pulse.py`.
