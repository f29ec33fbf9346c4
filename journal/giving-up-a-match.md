# Giving up a match

## The problem

New matches let a stopped flood through in two of about 1,400 simulator seeds, and for 260 ms in one of three benchmark runs.

Both seeds had one cause. A replica that had not seen the flood's start took over its matches, while the edges hid what those dropped. It knew
not to take them away. But it widened one, and the wider match was then its own. Its samples were only of what had got past the old match, at 0.15 and 0.3 times
the limit, so on them no match was needed at all. It narrowed the match to spare a few SYNs, and floods at two and six times the limit passed.

The first guess was a race between replicas, which the traces ruled out for these seeds. That race is real all the same. Replica A's first choice is at the
edges, replica B widens its own different one, and B's second generation replaces A's without having been compared with it. It could
explain the benchmark's leak, where no replica failed and nothing was hidden. That run was not traced, so this is not known.

## The rule

A match goes only on evidence that the flood is stopped without it.

- **A part that a replica has not seen the need for stays,** however often it is widened. Every later choice starts from those parts.
- **Samples that show no flood are no evidence.** While a replica's samples are under 0.75 times the limit, it only adds.
- **A fingerprint that gives up nothing says so,** and is joined to the filter's. One that gives something up has passed the test that it surely
  stops the flood, and replaces the filter's matches in the classes that its replica knew of.
- **After 1.5 s with no commit, the edges get every replica's choice.** Each replica looks for leaks only past its own, so any of them may then be lost.

| option | why not |
| --- | --- |
| Keep the whole of a match that was widened from a foreign one. | It is simpler, but a whole protocol that was taken for lack of time would stay for good. |
| A digest of the judged fingerprint, with a union on any mismatch. | It is exact, but a ledger that has missed one generation would put back what the edges had rightly given up. |
| Tell the replicas of provisional filters. | It would need no union. But it is a new message from controllers that may disagree. |

None of those was built.

## What it costs

A union of more than eight matches becomes the coarse form. So an election of over 1.5 s can cost a service its protocol, if the replicas chose very
differently. They get the same specimens, and in the three runs that were traced all replicas that had seen a flood's start chose alike. How often they differ on real processes was not measured.
