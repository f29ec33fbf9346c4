# A DNS outage stopped the healthy nodes' commits and answers

**Found by** an independent, model-run test of stress and long uptime.

**How it showed.** With both name servers silent and one node dead, breakdowns failed after ten seconds and commits after forty.

**Cause.** Each dial to the dead node began a lookup of twenty seconds on the pool of sixteen threads that disk writes and answers share.

**Fix.** Each name has at most one lookup under way, on a thread of its own.

**Test.** The test of [the slow name server](first-name-server-down.md) counts the lookups. The script is `regressions/stress/dns_outage_stops_healthy_nodes.py`.
