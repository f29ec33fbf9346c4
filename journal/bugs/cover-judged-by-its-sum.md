# A cover was judged by its sum, and not by its hosts

**Found by** an independent, model-run test of the core, once in each direction.

**How it showed.** Three hosts at half their limit, all in the export, held a cover for 30 minutes. And a cover ended while one host had 140k of TCP and 160k of dropped UDP against a limit of 200k.

**Cause.** The matched traffic of the whole cover was held to one host's limit, and what the cover did not match was left out.

**Fix.** A reading gives the hosts and subnets that are nearest to each limit. Each is held to the limits that its own rule would have, with all its traffic, and with those drops that the export does not show to be other addresses'.

**Tests.** `a_cover_stays_while_a_host_may_be_over_its_limit_...` and `hosts_that_are_each_seen_to_be_under_their_limit_hold_no_cover` in `crates/control/rules/tests/lifecycle/covers.rs`, and `a_covers_reading_gives_its_busiest_host_beside_the_sum` in the aggregator. The scripts are `cover_held_half_an_hour_by_usual_traffic.py` and `cover_ends_while_its_host_is_over_the_limit.py`.

**What is left.** Edges count a cover as a whole. Hidden drops over a host's limit may be one host's, so they still get the long hold. Two older tests gave a cover five and three times a host's limit as "innocent", and now spread that over ten hosts.
