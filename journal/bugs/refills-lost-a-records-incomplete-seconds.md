# Replacing disks in turn lost seconds of attack records

Found by an independent, model-run test of the operator's tools.

One controller's disk was full for 70 s of an attack whose windows were partial. Long after, the other two got empty disks
in turn. Up to 940 of 2,080 seconds with drops were then gone for good.

**Cause.** A record was copied only if its head had news, and a head does not show incomplete seconds. The first
controller never mended its hole, and a new disk that had copied from it found no news at the other.

**Fix.** A record with gaps is copied from each peer whatever its head says, both by a new disk and once 150 s after its
end. That costs a second copy of such records in a refill, and two copies after each such attack.

**Tried.** Copying every record from both peers doubled a refill's time, and failed the test of copies that break off.

**Tests.** `incomplete_seconds_outlive_the_disks`, `a_hole_that_no_head_shows` and
`regressions/ops/refills_lose_an_attacks_seconds.py`.
