# A rate that was announced less often than another lapsed in every round

**Found by** an independent, model-run test of the routers' fixes. It was a regression: 0.4.0 never forgot a rate.

**How it showed.** One router announced two samplers, every 10 s and every 60 s. The second was forgotten about 40 s into
each minute, its windows were partial, and a flood at twice the limit for 3 s was never blocked.

**Cause.** A subject with no period of its own borrows its sibling's. Its history was dropped when it lapsed, so each
announcement looked like its first, and its own period was never learned.

**Fix.** `Heard` remembers when a lapsed subject was last announced. If it comes back, its absence is its period until
the next turn measures one. So a sampler that returns after an hour still lapses promptly when it is replaced again.

**What remains.** The slower rate still lapses once, between the first two announcements that a collector hears. Until
then it looks the same as a sampler that was replaced.

**Tests.** `a_slower_rate_stays_once_it_has_been_repeated` in `crates/collect/flow/src/heard.rs`, and
`regressions/routers/slower_sampler_lapses_for_ever.py`.
