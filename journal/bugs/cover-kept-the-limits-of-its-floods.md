# A cover kept the limits that its floods had crossed

An independent, model-run test of covers found this.

A cover ended over a flooded host after the host limit was lowered, or if carpets had made it. It stayed for good after a subnet limit was raised, or a host limit lowered.

Its limits were those that had been crossed, and their level was guessed from their size.

Each host and subnet in a cover is now held to the limits in force. The cost is that a cover of carpets, like one of hosts, is held by unexported drops that may all be one host's.

The test is `a_cover_follows_a_host_limit_that_is_lowered`.
