# A token's holder could push entries out of the audit log

**Found by** reading the project's own limits.

**How it showed.** After 50,000 more changes, an entry was gone, however young it was.

**Cause.** The log is part of the replicated state, which every snapshot holds whole, and it was bounded by a count alone.

**Fix.** Entries beyond the latest 50,000 are compressed in pages of a thousand. A page goes only when the pages take over 16 MiB and it is 30 days old. While younger pages fill that room, the controller that takes a request refuses a token which made over 1,000 of the latest entries. That is decided before the proposal, so old logs replay to the same rules.

**Rejected.** With no bound, one token could exhaust the controllers' memory. Refusing every token would let one lock out the rest. Dropping the busiest token's entries first would drop just those that it wants gone.

**Cost.** Snapshots can be about 16 MiB larger. A program that fills the log within 30 days needs a new token.

**Tests.** Those in `crates/control/controller/src/audit.rs`. The first replaces one that was expected to fail.
