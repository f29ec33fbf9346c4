# A test of hooks waited in vain for an incident's end

**Found by** one run of CI on a busy machine.

**How it showed.** `the_end_of_an_attack_gives_its_recorded_peak` gave up waiting for Slack's last message.

**Cause.** The test withdrew its rule while the flood's records were still being read. They raised an alert, which rightly kept the incident open. Keeping the flood on through the withdrawal gave the same failure at the first try.

**Fix.** The test waits until those records have been read. The product is unchanged.
