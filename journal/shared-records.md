# Records that two exports share

## The problem

Duplicated data must never cause a block. [Three ordinary set-ups did](bugs/shared-records-blocked-hosts.md), because exports were compared only as wholes. An interface that is 8% of a router can be all of one host's traffic.

## Options for a small overlap

| option | result |
| --- | --- |
| Lower the share at which two exports are held apart. | Not built. Only the fuller of the two then counts for every target, so a flood of twice a limit that they carry between them would pass. |
| Compare a watched target's specimens. | Not built. Two collectors draw them independently. By calculation, a worth of 2,000 gives six matches a second, and a doubled host crosses in a third of one. Drawing by the record's hash would make a flow's specimens all or nothing. |
| Look up every watched sum in a table as it arrives. | Not built. A storm brings millions a second. |
| Split a stream by interface at the collector. | Not built. It would give complete windows, but takes a round trip, and helps no overlap of another kind. |
| Give each sum a print, and compare a proof's own pieces before it is sent. | Chosen. It costs one sort for each proof, and no flood waits for anything. |

A sum of several records has the least of their prints. Two collectors cut their sums at different moments, so by calculation only two thirds of such sums may match. Single records are therefore taken out exactly, and sums of several all go for the time in which the two overlapped. The least is chosen by the sender, so that a few reflectors cannot seem to be many.

Windows cannot be mended, since sketches are sums. A second score of the single clues makes them partial. It charges nothing for a record that only one export has, so any share is found in the end.

## Translations and relays

Clues leave out a lone packet's length. Leaving out all amounts [linked real routers](bugs/two-caches-with-the-same-senders-counted-once.md). Runs and numbered records keep every length, since only lengths tell one tunnel's records apart.

A feed with too few senders for a series offers whole datagrams, with their numbers and clocks. Generators in lockstep send the same, and their flood would then count once. So a stream offers them only after ten senders or sizes, or if its numbers began above 65,535. One test had cloned a router byte for byte, and now gives the clone numbers of its own.

## What it cost

- A kept record takes 16 bytes in place of 12, so a collector keeps 64 MiB in place of 48. A sum is four bytes longer on the wire. The processor time was not measured.
- An overlap makes a target forget its past, so a weak lasting flood beside one is proved later.
- Exports that are declared to be parts, and are not, now have partial windows and cause no block.
- The new hashes made a test of former copies fail, and two of eight other ports failed it too. A passage was found by chance too often, so its room went from 8 to 6.75 times its length at a ratio of five. One of eight ports still fails.

## What remains

Shared records still count twice if they come from under ten senders, or are a small part of two exports in different formats. A rule's quiet count sees them doubled.
