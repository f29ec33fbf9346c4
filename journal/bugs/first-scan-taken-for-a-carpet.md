# A cache's first 50 ms of host floods were taken for a carpet

**Found by** the project's own property for [floods behind caches](time-that-nobody-saw.md).

**How it showed.** Fifty addresses got three times their limit from 24 ms before a cache's scan, and their /24 was blocked.

**Cause.** A record shows a cache by its length. These were no longer than single packets, so nothing waited for the next scan. They held over a second's limit of the /24, and a small part of each host's.

**Fix.** A wide flood that is over its limit only by one instant of 75 ms waits until that instant is 1.2 s old (`may_be_first_scan`). The wait is the usual one for late routers, so it has that one's bound, and a train of pulses cannot renew it.

**Cost.** A carpet of one such pulse sends the same records, and now waits too, as does one that pulses every second. An evenly paced carpet is soon over its limit without any one instant, and hardly waits.

**Test.** `caches::host_floods_that_begin_just_before_a_scan_...` was expected to fail. It now plays that case and 35 more. The two tests after it hold pulses to three seconds, and heavy carpets to 0.3 s.

**What failed on the way.** The first rule asked for half of the proof's span to lie in the instant, and timed the whole span. Ordinary traffic lengthens that span, so the wait ended after 0.8 s.
