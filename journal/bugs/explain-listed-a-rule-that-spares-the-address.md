# `explain` listed another customer's rule that spares the address

**Found by** a test that failed now and then.

**How it showed.** Under load, `an_address_or_a_network_stands_for_its_own_customers_latest_attack` failed in 4 of 12 runs. The explanation for a nested customer's address listed the wider row's rule while that was being withdrawn.

**Cause.** It took every rule whose target holds the address. The same went for an ended rule that an edge may still hold, which could make a spared address "perhaps still blocked".

**Fix.** A rule is listed if it takes the address, or is on one of its own row's targets.

**Test.** That test now also asks while the wider rule stands, which failed without the fix.
