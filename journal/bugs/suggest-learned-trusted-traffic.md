# `suggest` learned trusted traffic, and its limits let a flood through

**Found by** an independent, model-run test of the answers.

**How it showed.** A trusted source sent 1 Mpps to one host. The row's `host_pps` went from 200k to 3M, and a flood of 1.5 Mpps on another host then got no rule.

**Cause.** Saved peaks hold all traffic, also that of trusted sources and that to never-block addresses.

**Fix.** Traffic raises no limit of a row whose peaks may hold either. A built-in limit that it would have raised stays unchosen, since writing it out could block the row's own traffic. A warning names such rows.

**Cost.** With one trusted source, the limits of every busy row of that address family must be chosen by hand. To learn them, sketches and saved minutes would have to keep trusted traffic apart.

**Test.** `traffic_that_may_count_towards_no_limit` in `crates/front/api/src/routes/limits/suggest.rs`, and `regressions/api/suggest_learns_trusted_traffic.py`.
