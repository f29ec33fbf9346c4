# Two halves of a flood were taken for copies

**Found by** an independent, model-run test of the routers' fixes. It was a regression from the fix of copies with their own numbers.

**How it showed.** A balancer shared one sFlow agent's datagrams between two collectors. A flood from 100 reflectors at twice the
limit read as half, and was never blocked. With two routers behind NAT, a complete window had half too.

**Cause.** Two samples of one reflector have the same print. A chance match at the flood's start overturned the verdict that the
feeds differ. Soon every print repeated and nothing voted, so the wrong verdict stayed.

**Fix.** Single records cannot settle this, so order does.

- A parcel is a sure match only if nearly all of its prints are found and most are rare. Copies take two sure matches in a row, and
  reopening a known difference takes six. Flow records with the same times still need only one.
- Each tick's clues carry a hash of 16 records in a row, and how many sequence numbers the stream has skipped. Two feeds differ once
  ten such runs in a row are missing each way, and either loss would have spared them, or the feeds have each other's missing numbers.
- The proof by equal datagram numbers covers those 16 records, since two routers whose counters keep step matched on single ones.

Putting the number back into the print would have undone the earlier fix. Runs alone would have taken a lossy copy for another router.

**Two inputs that cannot be told apart.** Two exports with the same numbers each lose about half of a few reflectors' samples, or a
balancer shares them out. They add up, to at most 1.15 times the truth, in partial windows.

**Tests.** Three tests in `crates/collect/collector/tests/streams/reflectors.rs` failed before, and a fourth guards lossy copies.
`regressions/routers/balanced_flood_taken_for_copies.py` shows it on real processes.
