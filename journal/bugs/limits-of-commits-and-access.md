# Known issues of commits and access that are limits

The project's own review listed most of these. Each was read against the promises and the code, and the behaviour was not changed. They are now in the manual.

- **A commit long after its proposal.** A leader that loses its majority just after it logs an entry cannot know whether another log has it. If one has, the entry may be committed already, so no later leader may drop it. A second entry to confirm the first would have the same gap. The request is answered "may or may not take effect", and the entry keeps its place in the log, so it undoes no later change. A block that is committed so was proved, and its filter is promised to stay while a commit is slow. See docs/failures.md.
- **A filter during a pause, from an old disk.** It needs the pause to be known to no controller that is in touch, and to no edge. Those nodes then hold the same bytes as if there had been no pause, and a majority is promised to send filters before any of it may vote. So the two promises cannot both hold, and a flood is blocked. The replicas' marks could show that a disk is old, but not what it lacks, and to wait would break the other promise. See docs/failures.md.
- **No commits after a power cut until every controller is back.** A controller is promised to vote only with proof that it forgot nothing, and no witness has survived. Floods are still filtered. A controller at a new address cannot be announced by a commit while there is none. See docs/failures.md.
- **No commits while one controller and most replicas of every original shard are down.** An independent, model-run test found this one, which the manual did not name. A write counts only once its mark is witnessed, or a controller could not later prove its disk current. With neither kind of witness left, to commit would risk losing an acknowledged rule. The manual now names the case, and the error no longer blames only a lost leader.
- **Forged export, a breached aggregator, and `/metrics`.** Flow export has no authentication, and steady exporters are promised to be believed. Faults are crashes and not lies. The interface names no token for `/metrics`, though it exempts only `/healthz` in so many words. The released manuals have Prometheus read it without one, and collectors and aggregators are given none to check. Each would be a new feature. See docs/security.md. `/metrics` [has since been guarded](metrics-open-to-customers.md).
- **Thousands of connections a second.** A stranger cannot be told from a client before its handshake, so that is a firewall's job. Idle connections keep nobody out. See docs/security.md.
- **`status` after `sim`.** The simulated routers send real export, and a router that falls silent is promised to show. See docs/simulated-routers.md.
- **`attacks report ADDRESS` with no leader.** Who owns the address cannot be answered rightly then, which is promised to be a 503. The error says to give `--customer` or the attack's id.
