# A SYN flood's matches gave way to the whole signature behind a probe

## The problem

A browser test failed in one of four runs of CI. It waited for a SYN flood's page to show the rule's collateral, and that never came.

The first guess was that a slow machine had made a collector count as silent, which leaves the collateral unknown. That was wrong. Asked four seconds after the block, the API gave no collateral for 64 of 64 floods, and 0.7.0 gave one for 12 of 12. The test had passed only when its page loaded within half a second.

## The cause

The first matches were right: TCP without ACK from port 40000. But the test's router sends NetFlow v5 with no interface, as a probe does, and a probe may report later fragments under their datagram's ports. So the collector marked every record of several packets as getting past a match on a port. For UDP the search adds `udp fragment`. It cannot do so here, since fragments are outside the signature `syn`.

The exact sums therefore proved a leak after 550 ms, which no search could mend, and the rule fell back to the whole signature. That drops every new connection to the service, and stops no fragment either.

## The fix

A record in the class `syn` is taken to hide fragments only if its packets are large, which is the test by which its rule takes all of TCP. Fine and coarse matches are now judged alike. All of 96 floods then kept their port, and had a collateral, on starved cores. The browser test is unchanged.
