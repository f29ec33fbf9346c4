# A working rate limit was taken for a miss

An independent model-run test of the fixes to matches found this. Widening by the edges' counters caused it, and no release has it.

sFlow counts frames, and the edge charges the packets in them. So a flood that was under its rate limit seemed to owe drops, and the service lost 30%.

A filter now owes only the bytes that are left without the most that link headers can add. At first that let small TCP packets [hide another vector's miss](packets-before-the-filter-were-missed.md).

The tests are `a_rate_limit_is_missed_only_if_the_packets_without_their_frames_are_over_it` and the script `matches/rate_limit_is_taken_for_a_miss`.
