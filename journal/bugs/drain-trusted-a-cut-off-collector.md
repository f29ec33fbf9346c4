# A drain trusted a collector that reached no replica

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A firewall cut one of a router's two collectors off from the replicas, but not from the controllers. The other's drain or retirement was accepted, and after it stopped no flood was blocked.

**Cause.** Both went only by what a collector tells the controllers.

**Fix.** Replicas name the collectors that they do not hear. One that half or more of any shard's running replicas name stands in for no other.

**Cost.** A drain is refused while the other collector stalls for over 2 s, and must be asked for again.

**Test.** `a_collector_is_cut_off_unless` in `crates/front/api`.
