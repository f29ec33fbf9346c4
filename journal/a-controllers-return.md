# A controller's return

## The problem

With 10,000 attack records and 150 ms between sites, `/healthz` took 25 s on a controller's own disk and 130 s on an empty one, though it voted within 2 s. It listed every record from each peer at every start, 200 to a round trip and with their details, and copied about 40 to one.

Serving at once would lose records. The manual has operators replace disks in turn, each as soon as the last answers 200.

## What changed

| change | why |
| --- | --- |
| Pages of 2,000 heads, fetched while the last page is copied; twelve batches of about 120 records at a time; compression. | Round trips no longer set the pace. |
| Each file notes when it last copied from each peer. | That is true of the file however old it is, so a controller that has its disk needs only what ended since. |
| Peers say what they have copied from each other, and say nothing while they are copying. | A new disk may serve without the records that two others hold. The next new disk then finds no such word, and waits for everything. |
| A new disk begins before the log has caught up. | That had taken 4 s. |
| A copy has what the peer has yet to save. | Details are saved once a minute. With the early start, disks that were replaced a second apart lost a lasting attack's drops, and a test failed. Only timing had saved them before. |
| A peer that was itself being filled is gone through again. | It may since have got old records. |

A controller serves early only if more than a page is left, so a short history is copied first, as before. Until it has everything it lists itself as `unheard`, and gives no backup.

Numbering the saves, with a cursor for each peer, was the other design. A number means nothing once a disk is an old copy, and every save would write an index.

## Measured

| machine | own disk | empty disk |
| --- | --- | --- |
| 32 idle cores, 8bdd8ff4, one run | 2.3 s | 7.4 s |
| four cores of a crowded machine, the same code | 2.2 s | 8.4 s |
| the same, before an own disk could serve during a storm's records | 16.2 s | 12.2 s |
| the same, also before the early start; two runs | 5.0 s, 20.1 s | 15.0 s, 15.8 s |

## What remains

The time still grows with two things.

- An empty disk must copy the last five minutes' attacks before it serves, since the peers may not have copied those from each other. All 10,000 above are such. Nearly all have a second that is incomplete, so it copies them from both peers, at about 3,000 a second.
- Heads are kept by their beginning, so finding the recent ones reads them all, 50,000 to a round trip. Opening the file checks all of it too. Neither was measured with a month of records.
