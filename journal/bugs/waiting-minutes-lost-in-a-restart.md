# Minutes that waited to be saved were lost in a restart

**Found by** the project's own notes.

**How it showed.** Two replicas were down for 150 s, and then all three restarted. The two minutes that the third had counted whole were saved as partial, with no traffic.

**Cause.** A replica's own version of a minute was only in memory until a sibling agreed to it.

**Fix.** A version that has waited for 10 s is put on disk, and is offered again after a restart. It is no vote, so agreement is as it was. One that is withdrawn after a step back of the clock, or given up, is deleted.

**Still open** for the minute in progress. Windows are only in memory, and a collector forgets what the replicas have confirmed. Mending that needs a log of deltas on the replicas, or collectors that keep a minute more and can tell who lacks it. Such a minute is saved as partial, so no answer is wrong. The brief promises only saved minutes, and those only while two replicas survive.

**A later attempt** had the tests' scripted collectors resend all that they had ever sent. Half a second after the restart, that saved the minute whole. Eight seconds after a restart at the minute's end, it had been saved with 380 of its 24,000 packets, and was only superseded. So the replicas would also have to hold the minute for resends that they cannot know are coming. A real collector at 200,000 records a second would keep 39 to 56 MB for those 70 s, where its outbox holds 24 MiB. And it saves nothing when the collectors restart too, as with `floodwall up` or a power cut. That needs a synced log of every delta on the replicas. Both are large new mechanisms on the path where a mistake counts traffic twice, so neither was built.

**Test.** `minutes_that_wait_for_the_siblings_outlast_a_restart_of_all_three` in crates/shard/aggregator/tests/shard/damage.rs, with a `known_issue_` test beside it.
