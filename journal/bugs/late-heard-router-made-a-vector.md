# A service behind a router that was heard late was taken for a vector

**Found by** the seeded simulator, in seed 2009100067.

**How it showed.** When a blocked flood turned to ICMP, one replica also matched a part of the host's own TCP.

**Cause.** The usual traffic was taken seven seconds after the only collector had restarted, and had 24 specimens, about a tenth of the usual number. It is inferred that a router had not been heard for most of that time, so the service later seemed to have risen.

**Fix.** Shapes show no vector against a past of under eight seconds, if one of the target's routers was first heard in its last four.

**Tests.** That seed. No staged test shows it.
