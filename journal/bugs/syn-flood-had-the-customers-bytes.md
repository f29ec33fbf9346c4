# A SYN flood's record held the customer's own traffic

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** 180 MB of SYNs on a busy web server were reported as 2.04 GB. The chart drew the SYN limit across all traffic.

**Cause.** The recorder judged the load by the classes of the limit that was crossed, but recorded all traffic to the target. The volume is the larger of seen and dropped in each unit, so it mixed the bytes of one with the packets of the other.

**Fix.** A record holds only the classes of the crossed limit and of the rule. A second in which the target is over its limit on all traffic is recorded whole, so that a second flood of another kind is not hidden. Records that were made earlier stay as they are.

**Test.** "a SYN flood's figures" in `crates/front/dashboard/tests/reports.test.js` failed before the fix.
