# Sharing a replica's time by cost

## The problem

With 3,000 innocent hosts at 0.7 of a limit worth 8, another customer's floods were blocked after 10 to 12 s. A look's work was counted as the shares that it read. Its tests of chance cost far more, since they grow with the product of spans, sampling rates and bands of slack. A batch of 768 such looks ran to its end before any alarm was read.

## The choice

The sums over spans and the tests are counted where they are made (`detector/meter.rs`). A batch is filled by what its targets last cost. It is dealt into fixed hands, each of which stops when it has cost far more than that.

The agenda has five kinds of work, which share the time by cost: new targets, dear new ones, proved ones, calm ones and repeats. Rows still take turns within a kind. A target leaves the calm ones as soon as its arrivals are 1.5 seconds' worth ahead of its limit. A calm target that has waited 250 ms gets the hasty test, which proves nothing that the full one would not.

| one run each, on a busy machine | five floods were blocked after | a replica's cores |
| --- | --- | --- |
| 0.6.0 | 9.8 to 12.2 s, and one not in 11 s | 1.99 |
| with shares | 0.3 to 0.5 s | 1.55 |
| with shares, and a limit ten times as high | 0.3 s | 0.04 |

The parts were not measured one by one.

## What was not chosen

None of these was built.

- A clock on each poll, or one budget for all threads, would make results depend on the machine, and a simulation could not be replayed.
- Putting the real cost into a target's pause would delay real floods behind sFlow by up to 250 ms a look. It would not bound a batch either.
- Ending the watch of a dear target would lose the long spans that prove a flood of low worth.

## What it costs

Such hosts still use the time that is spare. While they want more than there is, a flood on one of them that only just beats chance may need longer.
