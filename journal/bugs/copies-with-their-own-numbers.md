# Copies with their own sequence numbers counted twice

Two independent, model-run tests, of routers and of detection, each found it. An sFlow agent or IPFIX packet reporter sent the
same samples to two collectors and numbered each destination by itself. 150,000 packets a second read 300,000 in complete
windows, and were blocked.

**Cause.** A record with no times had its datagram's number in its print, because a flood's packets can be alike in all else.
The copies then had no print in common, and were ruled different.

**Fix.** A print holds only what the record says. That alone would take two halves of a load-balanced flood for copies, so a
print with no times that its own feed repeats is no evidence when it matches. The rest of the traffic decides.

**Two inputs that cannot be told apart.** One agent sends one packet over and over to two collectors with two counters. Or it
sends twice as many through a balancer that renumbers them. Both give the same bytes. One feed is then counted, its windows are
partial, and the sum blocks nothing. If the datagrams' numbers are equal too, they are copies, as before.

Two samplers on one interface, such as two pmacct plugins, share no record. They cannot be told from a balancer, and add up.

**Tests.** `copies_with_their_own_numbers_and_packing_count_once` and `streams_of_one_packet_over_and_over_...` in
`crates/collect/collector/tests/streams/copies.rs` failed before. `regressions/routers/dual_export_own_sequence.py` is now right.
