# Wide filters at a distance

**Problem.** With 150 ms between sites, the 99th percentile of time to block was 903 to 964 ms, and /24s took about 250 ms longer than hosts. A wide filter waited for an [assent](vetoes.md) that was asked for after its proof, because a site that has just been cut off can take floods on hosts for one on their subnet.

## The assent

| option | against |
| --- | --- |
| Ask while the target is still being proved. | The cut can come between the question and the proof. |
| Skip the question if the replica hears every collector. | For as long as any site is silent, every wide filter would pay the round trip. |
| **Have each proof say when its replica last lost a collector, and require an assent from after that.** | Chosen. Only the proofs of the moment after a cut wait. |

A collector counts as lost after 250 ms, which is when the choice of a rule's width takes it for silent. Before that, a cut looks to the replica like any late alarm.

## A deaf site

Collectors that are heard and hear nothing never answer a watch, and a wide target waited a second for them. In the simulator, /24s that began as a site went deaf took 1,344 ms at the median and 1,425 ms at most. The wait now ends 250 ms after over two thirds of the collectors have answered. The rest are then weighed like silent ones, as they were after the second.

Letting the next replica ask for watches at the first one's pace, while that is away, gained 7 ms at the median and nothing at the longest. It was not kept.

## Measured

These are the median and the longest times in ms, of 160 floods on hosts and 60 on /24s in each row. They are at 2.4 times their limits, and so at twice in what five sites export. Every link in the simulator takes 75 ms, and processors take no time. The command is `cargo test -p floodwall-simulator --lib -- --ignored --nocapture sites::table`.

| the leader's site | hosts: before | within 2 s | in the fault | after it | /24s: before | within 2 s | in the fault | after it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| has no fault | 647 / 761 | 647 / 725 | 645 / 723 | 640 / 738 | 671 / 704 | 669 / 700 | 667 / 733 | 652 / 697 |
| is silent | 647 / 761 | 693 / 805 | 723 / 842 | 659 / 768 | 671 / 704 | 774 / 835 | 750 / 833 | 652 / 758 |
| is mute | 647 / 761 | 693 / 805 | 723 / 842 | 641 / 768 | 671 / 704 | 774 / 835 | 750 / 833 | 664 / 701 |
| is deaf | 647 / 761 | 676 / 805 | 729 / 871 | 644 / 918 | 671 / 704 | 774 / 889 | 750 / 833 | 652 / 697 |
| is apart | 647 / 761 | 648 / 769 | 659 / 763 | 645 / 743 | 671 / 704 | 669 / 700 | 669 / 733 | 652 / 697 |
| has syncs of 1 s, as all do | 647 / 761 | 647 / 725 | 642 / 712 | 641 / 722 | 671 / 704 | 669 / 700 | 667 / 733 | 652 / 697 |

The one flood over 900 ms began 212 ms after the deaf site had come back. Its cause was not traced.

On real processes, a tenth of the carrier ran in six such sites, on 8 to 12 cores of an idle machine. Each run had 430 floods and no wrong answer. The goals are 900 ms at p99, and 1.2 s within 2 s of the fault.

| the leader's site | median | p99 | longest within 2 s |
| --- | --- | --- | --- |
| has no fault, with floods at twice the limit | 666 | 827 | |
| has syncs of 1 s, as all do | 588 | 769 | 837 |
| is apart | 605 | 902 | 780 |
| is deaf | 618 | 905 | 865 |
| is mute (two runs) | 616, 616 | 943, 914 | 892, 879 |
| is silent (two runs) | 623, 615 | 999, 959 | 910, 867 |

With no fault the nine /24s took 753 ms at the median and 841 ms at most, and one host took 2,199 ms for a cause that was not traced. In a second run of the deaf site and of the site apart, the host took processors away and the generator fell behind. Their p99 was 1,209 and 1,063 ms, and one flood near the fault took 1,465 ms.

## What remains

Four of the five faults miss 900 ms at p99, by 2 to 99 ms, and p99 there is the fourth slowest flood. In the second runs of the mute and the silent site, the slowest three were the same. Two are mixes of five protocols, which were detected after 835 to 923 ms, and the third is the carpet. The fourth was a host that began after the fault.

The lost site also holds the only replica of one shard that is beside a controller, so that shard's floods take a third trip of 75 ms. A replica of each shard beside each controller should save that, and was not run.
