# A preview was wrong beside trusted sources

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** It listed nothing for a raised host limit that then got a /24 blocked. It was sure of a block for a flood whose only source the new files trusted.

**Cause.** A looser limit was taken to be looser at every level, and records were tried whatever the new list of trusted sources.

**Fix.** A wider level is settled by the past only if the row's limits are the same. If a source is newly trusted, its family's findings say `cannot tell`.

**Test.** `beside_a_trusted_source_a_raised_host_limit` and `a_recorded_flood_is_no_sure_block` in `crates/front/api`.
