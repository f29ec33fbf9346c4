# The age of a span overflows

**Found by** the `alarms` fuzz target, in the final check of 0.7.0.

**How it shows.** A replica with overflow checks panics in `age_of`, in `detector/choice/sight.rs`. A release build wraps, and misjudges when that span arrived.

**Cause.** The age of a piece is turned into a 32-bit number of slices, which saturates, and more slices are added to it. By the code, that takes an alarm whose times are years apart, as only a breached collector sends.

**Fix.** None yet, since the code of the release was already being checked. The sum should saturate.

**Test.** In `fuzz/`, `cargo fuzz run --sanitizer none alarms known/age-overflows` fails. CI does not run it.
