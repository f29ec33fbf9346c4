# A detector among 2,000 routers

## Where its time went

The carrier's and the storms' profiles showed that judging was not the cost: 3% of a replica on the steady carrier, and 7 to 12% in a storm.
Descriptions and matches were about 45% in a storm. On the carrier, carpets' readings were 23%, filing 13%, fitting 11%, signs 6% and folding 5%.
So judgements do not keep running sums. Descriptions travel packed and are filed by the crew, signs are counted in batches, and a carpet's pieces are condensed as they are read.

At the tier-1 it is otherwise. A target there has samples from hundreds of routers, a tenth of which have slack and a third of which export twice.

| function | part of the crew's time | cause | now |
| --- | --- | --- | --- |
| `Sure::span` | 23% | It read every band of slack, for each length and each end. | A band's sums include those before it, so it reads one. |
| `Series::new` | 9% | Two series for each band, though most judgements ask only about the newest spans. | Those are added up by length in one pass. The bands' sums are made when another end is asked for. |
| `Copies::unmatched` | 20%, with its tree | Each folding put all recent pieces in an ordered map, and looked each piece's feed up several times. | A piece's fate is found once. Only shared feeds' pieces near the folded ones are hashed. |
| `Copies::outweighed`, `note` | 5%, and 6% of the main thread | An ordered map of all feeds was searched for each run and each tie. Each newcomer went through the whole log. | A hash map, and one pass for all newcomers. |

All relations were also rebuilt for each alarm that had news of a copy. That is now done once before a poll. It was read in the code, and the profiles began too late to show it.
None of this changes what a span holds or which copy counts. A span costs a judgement less of its allowance, so fewer judgements run out of it.

## What is measured

The parts above are from `perf` on three machines of a whole tier-1, before the changes. The gain has not been timed, there or alone.

`examples/many_routers.rs` in the alarm crate plays that shape in one process: 2,000 routers, 200 collectors, and 1,000 watched hosts that get 270,000 sums a second. After the changes a second of it took about 0.6 s on a crowded machine.
`Sure::span` is no longer among its sixteen dearest functions. The dearest is `Copies::outweighed`, since every reading of a log weighs its feeds again.

About 35% of a tier-1 replica's main thread went to looking for copies and to their tallies, outside the detector. A new feed also takes every older one that is 0.25 to 5 s behind as an elder. So routers that start some seconds apart may make relations by the square of their number, which has not been tried.
