# `warn_at` missed a total of several rows

**Found by** a model-run tester.

**How it showed.** Two rows together stayed at 80% of their customer's total for six minutes, with no warning at 70%.

**Cause.** The total was compared with one row's peak.

**Fix.** It is compared with the customer's mean minute too, and one row warns for them all. No saved minute has a customer's busiest second. The sum of its rows' peaks would have warned falsely for any customer with many rows, so short bursts across rows are still missed, and the manual says what is judged.

**Test.** `a_total_of_several_rows_has_one_warning` and `api/total_of_several_rows_never_warns`.
