# A watch on all of IPv6 overflowed a shift

**Found by** the `watches` fuzz target.

**How it showed.** A collector with overflow checks panicked on a record under a watch for `::/0`. A release build would have left such records out of that row's total.

**Cause.** The prefix of no bits was found by shifting 128 bits by 128.

**Fix.** That shift now gives zero. It costs nothing that was measured.

**Test.** `the_prefix_of_no_bits_holds_every_address`.
