# An alarm's time overflowed a subtraction

The `alarms` fuzz target found this. A time within a second of the least 64-bit number overflowed where a replica works out its part of the second. Only a breached collector sends one, and a release build wraps without harm.

The subtraction now saturates, as other sums of times do. The fuzz target is its test.
