# A carpet far under its hosts' limits waited for them

**Found by** an independent, model-run test of [the wait for a cache's first records](half-cached-host-floods.md), which caused it.

**How it showed.** A host's limit was worth 5 samples a second, and a carpet kept each at 0.4 of it. It was detected after 1.07 s, where version 0.4.0 took 0.67 s.

**Cause.** In a flood's first 1.2 s a host was set aside if it was at its limit, give or take chance. At that worth, chance makes one sample enough for most of a second.

**Fix.** Chance is allowed for only where a flood at twice the host's limit could be proved before the wide target's deadline. Coarser hosts must be at their limit by their samples alone.

**Test.** `width::a_carpet_is_detected_within_a_second_though_one_sample_...` plays seven such carpets. Four took 1.06 to 1.2 s before, and all now take under 0.8 s. The script is `detect/light_carpet_waits_for_its_hosts`.
