# What `suggest` and `preview` cannot see in saved traffic

**Found by** the project's own reading of the code. Both are still open, and both commands warn of them.

**A long plain UDP flood that comes on three days is learned as traffic.** An evening peak of QUIC or games leaves the same alerts and the same peaks, so no rule on them can tell the two apart. Never learning such alerts would give that customer a limit under its daily peak, which is a false block every evening. Learning them raises a limit that the operator then reads and accepts, so that is the safer side. In a period of under two days the same holds for one long alert. The test is `known_issue_a_plain_udp_flood_that_comes_on_three_days_is_an_attack`.

**`preview` tries limits by protocol only on the present second.** Saved peaks are of all protocols together. Trying a host's whole peak against its limit on UDP, as the test asks, would call a busy web server blocked, which is a wrong answer where there is now a stated gap. A minute's sums by protocol give only its mean second. The real fix is to save each row's peaks for every class that a limit can name, which is a new feature and would not reach the minutes that are saved already. The test is `known_issue_saved_udp_traffic_is_tried_against_a_limit_on_udp`.

Neither change was built. These are arguments from the code, and not from runs.
