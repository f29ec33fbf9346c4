# Telling a flood from chance

## The problem

0.3.0 blocked any second that held more than the limit and at least 50 samples. Routers sample at random, so steady traffic at
0.75 times a limit of 200,000 packets a second, sampled at 1 in 4,000, got 35 of 40 hosts blocked in 50 s. The contract now asks
that such a target be blocked less than once a year, at 0.75 times any limit and at 0.9 times one that is worth 150 samples a second.

A [later change](lasting-traffic.md) protects higher loads too.

## The test

Traffic at θ times a limit that is worth W samples a second gives a Poisson count with mean μ = θWT in a span of T seconds. For a
count n above that, the log-likelihood ratio of the best-fitting rate against θ is

    E = n ln(n / μ) − n + μ

and Chernoff's bound says that one span reaches E with probability under e^−E. The exact tail is smaller by about √(4πE), so E = 20
is 1.3 × 10⁻¹⁰ for one span. A year has 1.3 × 10⁹ slices of 25 ms, and 45 lengths end with each, from 200 ms to a minute. Spans that
overlap are nearly the same try, so the bound cannot say whether that is once a year or ten times. That needs the simulation below.

Samples of unequal weights, with sum S and sum of squares Q, are tested as S²/Q samples of weight Q/S, which has the same mean and
variance. Bytes are taken to come in packets of 1,500, or of the record's mean size if that is larger. Without the second half, jumbo
frames would understate Q six times.

θ is 0.75 up to a worth of 100 and 0.9 from 145, and rises evenly between. The first table of the contract follows:

| owed | worth | E |
| --- | --- | --- |
| twice the limit for two seconds | 20 | 20 after 1.4 s |
| twice the limit, detected in a second | 100 | 36 when it crosses, at 0.5 s |
| 1.5 times for one second, of which slices lose at most 3% | 100; 145 | 25.9; 20.9 |

The last cell is why the threshold cannot simply be raised, and why θ cannot reach 0.9 sooner.

## Checking it by importance sampling

An example program, which is now the test `false_blocks::table`, draws 4,500 minutes for each cell. In each it samples one span at the
rate that just passes, and weighs the draw by its true likelihood. The figures are false blocks in a target's year, with their standard
errors. They ask for no crossing, so they are upper bounds. The columns are the sampling rates, in equal parts of the traffic.

| load | worth | one rate | 500 to 4,096 | 500 and 16,384 | bits, full packets | bits, mixed |
| --- | --- | --- | --- | --- | --- | --- |
| 0.75 | 0.5 | 0.14 ± 0.01 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.12 ± 0.01 | 0.00 ± 0.00 |
| 0.75 | 1.5 | 0.25 ± 0.02 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.27 ± 0.03 | 0.00 ± 0.00 |
| 0.75 | 5 | 0.35 ± 0.03 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.34 ± 0.03 | 0.00 ± 0.00 |
| 0.75 | 20 | 0.38 ± 0.03 | 0.01 ± 0.00 | 0.00 ± 0.00 | 0.40 ± 0.04 | 0.00 ± 0.00 |
| 0.75 | 50 | 0.60 ± 0.05 | 0.03 ± 0.00 | 0.01 ± 0.00 | 0.51 ± 0.05 | 0.00 ± 0.00 |
| 0.75 | 100 | 0.60 ± 0.06 | 0.04 ± 0.01 | 0.02 ± 0.00 | 0.51 ± 0.04 | 0.00 ± 0.00 |
| 0.75 | 125 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 |
| 0.75 | 150 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 |
| 0.75 | 1000 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.00 ± 0.00 |
| 0.9 | 150 | 0.70 ± 0.06 | 0.08 ± 0.01 | 0.25 ± 0.06 | 0.65 ± 0.05 | 0.00 ± 0.00 |
| 0.9 | 170 | 0.63 ± 0.05 | 0.09 ± 0.01 | 0.03 ± 0.00 | 0.68 ± 0.06 | 0.00 ± 0.00 |
| 0.9 | 200 | 0.53 ± 0.06 | 0.10 ± 0.01 | 0.04 ± 0.01 | 0.61 ± 0.06 | 0.00 ± 0.00 |
| 0.9 | 500 | 0.75 ± 0.07 | 0.13 ± 0.01 | 0.08 ± 0.01 | 0.62 ± 0.05 | 0.00 ± 0.00 |
| 0.9 | 10000 | 0.72 ± 0.06 | 0.47 ± 0.04 | 0.33 ± 0.03 | 0.65 ± 0.05 | 0.00 ± 0.00 |

## What it found

| change | worst cell before | after |
| --- | --- | --- |
| count one lucky stretch once, and not once for each slice in which it passes (a fault of the first estimate) | 5.0 | 1.25 |
| take θ from the target's usual worth | 263 with rates of 500 to 4,096, and 1,939 with 500 and 16,384, by the first estimate | 0.11 and 0.53 |
| ask 21 of spans under a second | 1.25 | 0.75 |

- **A lucky span understates its own worth.** Heavy samples are what makes a span lucky, so with mixed rates a true worth of 150
  measured about 130, θ fell, and steady traffic at 0.9 passed. Letting θ rise evenly was meant to prevent that, and was not enough. A target
  that has been above 0.75 for all of its known history is now given that history's worth. A burst from idle has no such history.
- **A threshold of 20 is not under one a year** with slices of 25 ms. Spans under a second give luck most of its tries. They now need one more, which by
  calculation costs a flood at twice the limit 14 ms at a worth of 100, and only where the test binds.
- **A crossing that needed no test could start a rule.** A replica reports at once that a ruled flood is back, so that the rule is not withdrawn. In a
  ten-minute run a host at 0.9 times its limit crossed by chance in the instant that its rule ended, and got a new one. Such a report now names no classes
  unless it beats chance, and then only holds the rule.

## Choosing the classes

The same noise decides which protocols a rule matches. The first version compared each class over the span that proved the flood with the time
before it. That span can be shorter than the flood, so the baseline held the flood's own start, and two of five protocols were missed. The second
searched every span, and took a server's own TCP because it had begun three seconds earlier. Spans now reach back a second or the flood's
length, and the half second before must be low too. At a worth of 20 no class has enough evidence by itself. Taking classes that had merely
doubled blocked a steady 0.7 of TCP in one of the first 55 tries, so that path is only for classes that were all but absent.
