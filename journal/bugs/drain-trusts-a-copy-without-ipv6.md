# A drain or a retirement trusted a copy with no IPv6

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Two collectors each got 900 IPv4 records a second from one router, and only the first got its 50 for IPv6. The first's drain was accepted, and after it stopped an IPv6 flood was not blocked in 12 s.

**Cause.** The router stamped a few records a millisecond apart for its two destinations, so each copy seemed to have more than the other. That was excused, and a real lack with it. Steady loss excused any lack too, and declared copies were never asked.

**Fix.** The excuse is gone. Copies that each seem to have more are compared without times, for as long as their series prove them copies. Replicas name each collector that may lack something, also of a declared router. Whole copies that stamp differently now have complete windows, where all were partial.

**Cost.** A drain is refused for about ten seconds after such stamps first show, and while the other collector loses datagrams most of the time. Copies that stamp differently and have under ten senders must be declared.

**Tests.** `crates/collect/collector/tests/streams/stand_ins.rs`, and `regressions/ops/drain_trusts_a_copy_without_ipv6.py`.

**What remains.** A replica that has compared nothing yet names no collector, and that is taken for a whole copy. So a drain just after all aggregators have restarted together is accepted. A restart of one at a time is safe. No fix has been tried: replicas should name the copies that they have found whole. `regressions/ops/drain_just_after_the_aggregators_restart.py` is expected to fail.
