# Resent and filtered copies were misjudged

**Found by** an independent, model-run test of the fixes.

**How it showed.** After the replicas restarted, windows of two former copies were refused, or complete at half, and a flood that the two carried together passed. With a quiet router that was new since 0.6.0. Copies that only single records had linked counted 1.75 times.

**Cause.** Deltas [named a group](resent-copies-lost-their-link.md) for a minute after it had ended, and the link that a replica made of it held for all times. Single records add no proofs, so they named no group.

**Fix.** When the connected replicas stop naming a group, deltas say that it has ended. A link that rests only on deltas' word holds only up to then, and a parcel that it leaves out must be found in the counted copy. Any match in live clues overrules that word. Single records name a group after 40 ticks, as series do.

The end alone was tried first. It left four windows complete at half, since a group is named for some seconds after its members have parted.

**Cost.** After a resend, the seconds after two copies parted are refused: six or seven in the simulated world, and up to about ten on real processes. So are the windows of copies from two addresses whose router has fallen quiet, if one collector resends them over 5 s after the other.

**Tests.** The two that begin `former_copies` and `resent_copies_that_only_single_records_have_linked_do_not_add_up` in `crates/collect/collector/tests/streams/restarts.rs`, which fail without the fix. `regressions/exports/former_copies_count_as_one_when_resent.py`, also with `V=9,9,parts,resend,live` and `V=9,9,late,filter,resend`.

## Three later fixes

| fault | fix |
| --- | --- |
| A link is on trial for its first second, and names no group, so a resend counted that second twice. | A group that first shows in a resent delta makes the five seconds before it partial. |
| Copies that parted and rejoined had complete windows at half in between, because live evidence overrode what the deltas said of the past. | Clues say nothing of the time before them. |
| sFlow beside a filtered copy in another format from another address added up. | Single records match across addresses too. |

## What remains

A filtered copy's resent windows can be refused. That has a test which is expected to fail.
