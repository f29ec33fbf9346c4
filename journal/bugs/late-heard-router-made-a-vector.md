# A service behind a router that was heard late was taken for a vector

**Found by** the seeded simulator, in seed 2009100067.

**How it showed.** When a blocked flood turned to ICMP, one replica also matched a part of the host's own TCP.

**Cause.** The usual traffic was taken seven seconds after the only collector had restarted, and had 24 specimens, about a tenth of the usual number. It is inferred that a router had not been heard for most of that time, so the service later seemed to have risen.

**Fix.** Shapes show no vector against a past of under eight seconds, if one of the target's routers was first heard in its last four.

**Tests.** That seed. No staged test shows it.

**Still open.** The seed failed again on 9f601b1c, with that fix, and passed after an unrelated change shifted it. So the cause above was a wrong guess. In a passing run, the replica takes seven seconds of the past as known, though it has no specimen from five of them, which the restarted collector lost. The usual traffic then looks several times too small, which is the likely cause.
