# `preview` disagreed with detection

**Found by** an independent, model-run test of the answers.

**How it showed.** It listed a /24 for the traffic of another customer's /25 or of a never-block host inside it, that host in the past, and a host for trusted traffic. It left out a /24's past block if a host of the row was flooded in the same slice.

**Cause.** A subnet's present count holds the rows and never-block hosts inside it. Windows do not keep trusted traffic apart, and a row's saved peaks say neither which host nor which subnet had them.

**Fix.** The present second takes nested rows and listed never-block hosts out of the wider target. A warning counts the rows that may still be listed for exempt traffic.

**Still open.** Trusted traffic and the saved period need more in sketches and saved minutes. Listing every level that was over its limit would name a false block of a subnet for each large flood on a host.

**Test.** `a_subnet_is_judged_without_the_rows` in `crates/front/api/src/routes/limits/preview.rs`. `regressions/api/preview_differs_from_detection.py` shows what is open.
