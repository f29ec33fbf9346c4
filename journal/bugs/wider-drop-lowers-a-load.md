# A wider drop takes a part of a rate-limited flood out of its upper end

**Found by** an independent, model-run test of the connectors.

**How it showed.** A host's rate limit let 200 of 450 packets a second through, and sFlow sampled behind nftables. An operator then dropped the flood's port on the /24. The host read as at most 247 packets a second, or 0.8 times its limit, in every run. Its rule stayed.

**Cause.** What the host's limit lets through is dropped by the wider rule, and counted in that rule's cell for the host. `Second::offered` has neither an export nor a counter of its own for it.

**Fix.** Under a rate limit, the upper end has the wider rule's drops for the target too.

**Tests.** `edges/wider_drop_lowers_a_rate_limited_floods_load`.
