# A late controller dropped its log too soon

**Found by** a review of [the fix that gave terms eras](backup-from-an-abandoned-history.md), and then shown on the fakes.

**How it showed.** Two controllers had a committed entry. One of them was late for a start of the whole cluster, and came when only the other had an entry of the new era. That other then lost its disk, and the committed entry was gone.

**Cause.** A member dropped its log as soon as one peer had an entry of a later era, which left one copy.

**Fix.** It waits until a majority has such an entry, or a leader has confirmed itself. A disk that the witnesses prove current was never dropped.

**Why it cannot deadlock.** It waits only while a majority of the controllers, itself left out, have a ballot of that era. Those never wait here, so they can elect a leader and copy the entry. If fewer have one, somebody has forgotten a vote, which is already the one loss that is allowed for. Waiting in every case would leave two old disks waiting for each other.

**Cost.** If those others cannot reach each other, the late member does not stand in for one of them.

**Tests.** `member_that_is_late_for_a_whole_start_keeps_its_log_while_one_disk_alone_has_the_new_era` and `two_disks_from_an_earlier_era_do_not_wait_for_each_other` in `crates/control/consensus/tests/group/rejoining.rs`.
