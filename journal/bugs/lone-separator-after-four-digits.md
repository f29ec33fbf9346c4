# `1500,000` was read as 1,500

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A host at 100 kpps was blocked under a limit that was meant as 1.5 M. Unquoted `12,5k` and `2,5E+05` were read as two cells.

**Cause.** After more than three digits, any mark was taken for a decimal mark. The check for a number cut in two knew only one leading digit, and no exponent.

**Fix.** A lone mark before exactly three digits is ambiguous however many digits precede it, and is refused. The check takes two leading digits and exponents.

**Test.** `a_lone_separator_follows_the_files_convention_or_is_refused` and `a_limit_that_a_comma_may_have_cut_in_two_is_refused`, both seen to fail first, and `regressions/ops/one_separator_reads_1000_times_low.py`.
