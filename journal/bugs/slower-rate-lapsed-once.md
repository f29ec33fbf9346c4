# A slower sampler's rate lapsed once

**Found by** the developer who mended its lapsing in every round, and listed then. It was a regression: 0.4.0 never forgot a rate.

**How it showed.** One router announces two samplers, every 10 s and every 90 s. From 40 s after a collector first hears the
second until its next turn, its records had no rate, and a flood in them was missed.

**Cause.** A rate that has been heard once has no period, so it was judged by its sibling's and removed.

**Two inputs that cannot be told apart.** The second sampler is slow, or it was deleted after that one announcement.

**Fix.** Such a rate is now doubted, and stays. A record gets the lower of the rates that it has with and without the doubted
ones. So a record that names the sampler keeps its rate, a replaced sampler does not hide its successor, and neither reading
can cause a false block. A doubted rate lapses after three and a half of the slowest default periods.

The new test also showed that only the first table of each second was reviewed. A router that sends its system options
before its interfaces' never had an unrepeated interface questioned. Each table is now reviewed once a second.

**Cost.** An interface whose denser rate is withdrawn before a collector has heard it twice counts too low for up to 105 minutes.

**Tests.** `a_sampler_that_is_announced_far_less_often_...` and `a_rate_that_may_be_slow_or_withdrawn_...` in
`crates/collect/flow/tests/decode/announcements.rs` failed before.
