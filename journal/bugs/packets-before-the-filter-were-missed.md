# Packets from before a filter counted as missed, and dropped TCP hid a miss

Both were found by reading the proof of a miss. No release had it.

A flow cache's record is spread evenly. If its flood was heavier before the filter came, the later seconds owed drops that had never been there, and a working rule was widened. The account now notes how long a second's export went on rising. The seconds up to then owe nothing, if the filter did not count in the first. That costs time: behind a cache, a real miss is proved up to one timeout later.

The allowance for merged TCP segments was given to all classes together, so many small TCP drops excused another vector's miss. The other classes now prove a miss by themselves, if the packets of all classes fall short too.

The tests are `a_flood_that_fell_before_its_filter_came_is_no_miss` and `a_miss_is_proved_beside_small_tcp_packets`.
