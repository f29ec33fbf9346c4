# Shares of a flood were false, or had no margin

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** A router that brought 43% of a flood was never named. A /16 with 65% was among the "others". A review's share moved between 38% and 68% with no margin. An AS number was ignored unless its database stored it as a uint32.

**Cause.** A flood was described again only once it had doubled. A fine list was kept if it named a quarter, whatever it hid. Reviews did not work out their error.

**Fix.** A flood is described again at the growth that the ledger already takes for news, which is a quarter. A list is kept only if no one wider network among its others outweighs it. A review has a `margin`, and AS numbers of every integer type up to 64 bits, or in text, are read.

**Test.** `regressions/api/description_misses_a_second_router.py`, `a_heavy_subnet_does_not_hide_a_heavier_network` and `the_margin_is_that_of_the_samples`.
