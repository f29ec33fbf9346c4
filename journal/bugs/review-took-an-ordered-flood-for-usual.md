# A review took a flood under an order for the usual traffic

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** An order stopped 400 kpps of NTP. A review of a narrower match said that there was no flood, and that it would hit 89% of the usual traffic.

**Cause.** A flood that an order stops is never proved. With no proof, the usual traffic was whatever came in the last twelve seconds.

**Fix.** Traffic that is over the target's limit is never called usual. For a target with orders, a replica keeps its last calm traffic, and renews that for up to 32 targets every 1.5 s. If it has none, as after a restart in mid-flood, the review says that the usual traffic is not known.

**Test.** `regressions/api/review_takes_an_ordered_flood_for_usual.py`.
