# Sampling rates that may have been replaced

## The problem

A collector dated a rate by when it first heard it, and forgot its own if another collector's was newer. A repeated announcement moved no date. So it [missed a change back](bugs/returning-collector-misses-a-change-back.md) and blocked half a limit, and it [forgot good rates](bugs/empty-disk-made-a-rate-new.md) and missed floods. Three fixes had each traded one for the other.

## Options

| option | against |
| --- | --- |
| Share when each domain's rates were last announced, every 10 s, and scale by the lowest newer one. | One sampler's change lowers all the others. A router that gives two collectors two samplers is counted low after every restart. Each renewal goes to every collector through every replica. |
| **The same for each sampler and scope. A repeat is shared only if another rate contests it, and rates that have been announced in turn coexist.** | Chosen. |

A rate is never forgotten. While it has a rival, a record gets the lower of the two, and only a datagram in which they differ makes its window partial. A rate that has lapsed, or was added in the absence, is a rival too. An announcement is dated by its sending, since a repeat can wait on the path.

Two samplers that have each been announced once send the same bytes as a change and its reversal. The lower rate is taken, since the other would block half a limit.

Saved rates are still withheld until a replica has answered. Records are now counted at once by the lower rate, where they used to wait for the next announcement. So those of a restart's first seconds can lie next door, as any router's first records can, and one test now adds those seconds up.

0.7.0's rosters have only digests of rates. After an upgrade each saved rate counts as older than any that is announced later.

## What remains

A change that is announced only in a cut of under 5 s, or in one lost datagram, is missed until the router repeats it.
