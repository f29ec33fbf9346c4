# A rule's record took a trusted transfer for the start of its flood

Found by an independent, model-run test of the answers' fixes. It came with commit 02fba03.

A trusted source sent a host 800 kpps of TCP. Twenty seconds later a UDP flood of 2.4 M packets hit it for 8 s.
The record said 19.2 M packets in 28 s, mostly TCP, and called that complete.

**Cause.** A flood is followed back to its onset through the windows, which also hold trusted traffic.

**Fix.** A rule's proof holds no trusted traffic. Where kinds that made under a tenth of the proof are over the limit
in a second up to the detection, they are left out, and the record is a lower bound.

**Not fixed.** By reading, trusted traffic of the flood's own kind is still taken for its start, since a window cannot
tell the two apart. Alerts' records count trusted traffic as before.

**Tests.** `a_rules_record_does_not_begin_with_a_trusted_transfer_of_another_kind` failed first, with 21 s for 4.
The script is `regressions/api/record_counts_trusted_traffic_as_flood.py`. The test that follows a flood back to its
onset had an NTP proof for a UDP flood. Its proof is now UDP, and it expects what it did.
