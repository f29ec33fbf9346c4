# Under a wider blackhole, a flood passes another edge with no alert

**Found by** an independent, model-run test of the connectors.

**How it showed.** A UDP carpet's /24 was blackholed at a BGP edge, so an nftables edge filtered only that UDP. In a pause, a TCP flood at four times a host's limit passed nftables in full. No alert or problem was listed, and its record said that the /24 dropped all of it. PagerDuty heard nothing, or only a warning if the /24 was an operator's. That happened in every run, and also with no pause after an operator withdrew the host's rule.

**Cause.** This is inferred from the behaviour. An alert's `dropped_by` goes by what the wider rule shows, which for a blackhole is everything. It ignores the filter that edges with no blackhole have.

**Fix.** A rule stops only what it stops at the weakest edge. The ledger notes whether any edge cannot blackhole.

**Tests.** `edges/flood_under_a_blackhole_passes_with_no_alert`.
