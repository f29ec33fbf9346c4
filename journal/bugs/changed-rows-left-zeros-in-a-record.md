# A change of rows left complete zeros in an attack's record

**Found by** a model-run tester.

**How it showed.** Rows changed inside a flooded /24, and its record had three complete seconds of 0 pps. A removed row's own record had two.

**Cause.** A change of rows clears the older part of a subnet's log, so that no proof rests on it. A new inner attack then had those seconds read again, and the empty reading won. Apart from that, a removed row's emptied log hid its samples, which had moved to the subnet's.

**Fix.** Cleared seconds count as forgotten, so they are read from their windows. A removed row's log hides nothing.

**Test.** `regressions/rows/changed_rows_leave_zeros_in_a_record.py`.
