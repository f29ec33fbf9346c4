# Choosing the protocols of a mixed flood

## The problem

A flood of five protocols is proved on its total, when each protocol has shown only a fifth of the samples. At a worth of 20
that is about five samples each. The first filter then often missed one protocol or more, and what it left had to pass the
whole test of chance by itself: 18 s for 1.2 times the limit. In 10,000 simulator seeds on 17fda0b, 53 failed for that. Two more
failed the other way, with an innocent protocol taken on three or four lucky samples.

## What each change gained

The seeds are 49 that failed on 17fda0b, all but three from those 10,000. The last row has eight more.

| change | seeds that still failed |
| --- | --- |
| The choice stays open for 3 s, and is made again when what it leaves crosses the limit. A remainder needs a log-likelihood ratio of 13, not 20, since it is tried only then. | 11 |
| Once a rule has three protocols, the choice is made again every 150 ms. Where three protocols seem to have risen, a fourfold rise needs only 7. | 2 |
| That becomes 8, the protocol's whole last second must be up, and a later look counts only rises that began with the flood. | 2, and 1 of the eight |

On 10,000 new seeds, 9 floods were then stopped late, and no innocent protocol was taken. Most had export 700 ms late. A backfill goes by
arrival, so it held 1.85 s before the flood and the detector believed only 1.05 s of that. It now allows for a steady lag.

## The price in innocent protocols

A host has steady TCP, sampled at random, and gets a flood of five other protocols at two or six times its limit. The table has the floods, of 2,000 in each column,
whose rule took TCP too.

| worth, and TCP as a part of the limit | 20, 0.05 | 20, 0.1 | 20, 0.2 | 20, 0.6 | 100, 0.02 | 100, 0.1 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 14 | 15 | 7 | 5 | 0 | 0 |
| every look tries every span | 3 | 24 | 12 | 18 | 0 | 1 |
| only rises that began with the flood, and a gentler ranking | 1 | 4 | 0 | 8 | 0 | 1 |
| **and the ranking counts a rise only beyond a doubling** | 1 | 4 | 1 | 4 | 0 | 1 |

So it is rarer than it was, 11 against 41 in 12,000, and it is not zero. The allowance for a steady lag came after this table. A flood of one protocol never uses the lower bar for a rise:
TCP at 0.75 of a limit worth 20 was spared in all 1,000 runs of that test.

## Wrong guesses

- A ratio of 10 for the remainder looked safe at one in 30,000 floods. The third seed of a new test reached it. The ratio is the best of many spans and ends.
- Looking again seemed free. But each look gave a steady protocol new short spans to be lucky in, which is the second row above.
- The second that crosses need not be the flood's. It can be an innocent host's lucky second from before, and its protocol was taken for a rise.
- The protocol in question counted towards the three. So a flood of two and a lucky innocent third was mixed (seed 7003272). It no longer counts; that came after the table and the last 10,000 seeds.

## What is left

Where a restarted collector lost part of the time before a flood, every protocol seems to have risen, and an innocent one can be taken (seed 2006000618).

With no known past, as just after a collector's restart or a stall, nothing shows which protocols have risen. The rule then takes the heaviest, and widens as each remainder
is proved. At a worth of 20 that can take ten seconds (seed 6002252). Taking them all at once would block a server's own traffic whenever a collector restarts.
