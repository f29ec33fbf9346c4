# A drain or a retirement trusts a copy with no IPv6 (open)

**Found by** an independent, model-run test of recent fixes.

**How it showed.** Two collectors each got 900 IPv4 records a second from one router, and only the first got its 50 for IPv6. The first's drain was accepted, and after it stopped an IPv6 flood was not blocked in 12 s. Its retirement was accepted too, even with 300 IPv6 records a second (3 of 5 runs), and windows were then complete without them.

**Likely causes.** `thin_exports` lets a copy lack a tenth of the records, and more for chance, and the replicas' `has_all_of` did not see the lack. A retirement's `left_unheard` does not compare rates at all, and counts on exports that are still warming up.

**Fix.** None has been tried. Comparing rates at a retirement would catch only the larger lack, and a tighter margin would refuse true copies, whose rates are measured over different seconds. Collectors could report their records by address family.

**Test.** `regressions/ops/drain_trusts_a_copy_without_ipv6.py` is expected to fail.
