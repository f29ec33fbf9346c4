# Readings say what is sure

**Problem.** In 0.7.0 a replica told [how much of a reading was unproved](proved-steps.md), as one amount. Five wrong answers came from that. Totals had no proof, so chance blackholed floods in storms. A burst lent its proof to the next 30 s. Doubt about usual traffic was taken off the flood. Long flows never stepped up. And records ignored the amount, so a stall, a clock step or impossible records raised a peak's lower end to 1.4, 1.15 and 5 times the truth.

**Choice.** A reading gives facts, and the controller judges them.

- `evidence` has the sum, the squares and the mean slack of the undoubted samples, for each class and for what the rule hits. It is sent only in rows whose steps have sizes.
- `unsure` is what is doubted or may be misplaced. No lower end has it, and every upper end does.
- Totals carry squares, slack and their own doubt. In the logs they stay tagged as doubted, so that they cross no limit, and their grade keeps the rest. A share has no spare byte. As plain numbers those fields took 10 bytes of each total, and broke the test of the lane's size. They now usually take two, with the weight rounded by up to 3%.

A step needs three seconds in a row over the size, and a span that beats chance without the two fullest of each 30 seconds, over its remaining length plus its slack. Samples from outside a span can fill at most one slack's worth of it. Thin flows count as half their length of slack. The test of chance is that of a limit. The span may end as long ago as the export has lagged, but not before the last step down, and no step is taken that the last 30 s would take back.

**Options for the statistic.** These are false steps in 20,000 random floods at 0.9 times a size worth 150, in a model with 0.7.0's test of chance.

| | totals in 0.7.0 | sums in 0.7.0 | as just another limit | chosen |
| --- | --- | --- | --- | --- |
| steady | 682 | 0 | 0 | 0 |
| after 5 times for 0.5 s | 2,467 | 2,145 | 20,000 | 0 |

On real processes, 9 of 200 floods were blackholed after a burst, and now none is. `detector/size.rs` is gone, and so is the rule that kept sized floods as sums, which had cost 45% more processor time under 2,700 floods. That saving was not measured again.

**Cost.** The two fullest seconds are lost from each proof. `a_flood_over_a_size_steps_up_in_time` has the times. Seconds that only a window shows raise no step.

**A wrong guess about peaks.** The first build discounted loose samples only in windows that listed a stall or a step. That mended the impossible records, but peaks were still 230 kpps for 200 after a step, and 110 for 100 after a stall. The curves showed that the heap lay in a *complete* window just after the disturbance. A window counts a sample at its stamp, and the alarms spread it over its slack, so the two part wherever slack changes. The same cause made complete seconds of a curve read 45 kpps for 100, as an upper end. Such a second is now unsteady: its loose part is unsure, and its upper end comes from the window. Slack that changes by under 50 ms counts as steady, so a peak can still be up to 5% high, as counts may be. One run gave 207 for 200.

Discounting all slack was rejected by argument. It would halve the lower end behind a faultless router with whole-second times, or with spans of 30 s still take 3% off it.

## Long spans

An independent check found floods that stayed filtered and never stepped up: 1.5 times a size with 15 s of slack, 1.9 times with 30 s, and 1.25 times a size worth 5. Slack of u takes u / (x − 1) seconds to outweigh at x times the size, and a span had at most 28.

| option, by calculation | against |
| --- | --- |
| Spans of 60 s. | With 30 s of slack, a flood under 1.5 times would still never step up. |
| All of the 170 s that the account keeps. | Behind flows of 60 s that only moves the bound to 1.3 times. And two bursts in one span would lend it their proof. |
| **Add up stretches of 30 s, each less its two fullest seconds, for as long as their mean is over the size.** | Chosen. A span has no longest length, and each second is read once. |

In the rules' rig, whose export is prompt, those three floods step up after 74 s. At 1.1 times it takes 374 s with 30 s of slack, and 344 s at a worth of 5. The export's lag adds to that. Thin flows that heap up to twice their mean of 0.99 times take no step in ten minutes. A controller that restarts begins its sums again from what it can read.
