# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Start with
the sketch. The files follow the data's path.

[bugs/](bugs/README.md) has one file for each bug, listed by kind: who found it, how it showed, its cause, its fix and its test.

[Documents that disagreed](documents-that-disagreed.md) says how each conflict between the manual and its promises was settled.

- [How each known issue of 0.5.0 ended](known-issues-of-0.5.0.md)
- [Where the documents of 0.6.0 disagreed](disagreements.md)
- [How the later known issues ended](known-issues-since-0.5.0.md)
- [Known issues of 0.6.0 that were removed without a fix](known-issues-of-0.6.0.md)
- [The types that the redesigns share](shared-types.md)
- [The sketch](sketch.md)
- [Counting in a lane of its own](counting-lane.md)
- [A window is a sum of sketches](window-sums.md)
- [The flow decoder](decoder.md)
- [What one sample is](what-is-a-sample.md)
- [Placing records when routers' clocks are wrong](router-clocks.md)
- [One bound on how far traffic is squeezed](squeezing.md)
- [One fence for routers' clocks](fence.md)
- [A ceiling on evidence while a step back may be hiding](ceiling.md)
- [An sFlow agent's backlog](sflow-backlog.md)
- [An interval for each sample](intervals.md)
- [When a stopped agent is believed again](stopped-agents.md)
- [Flow records keep their clock, and gain lengths](flow-clocks.md)
- [Slack where a step back may hide](slack-for-steps.md)
- [Caution near a disturbance](caution.md)
- [An sFlow agent's queue is unknown for as long as it was silent](unknown-queues.md)
- [Which windows a fault spoils, and which bursts are believed](proved-moves.md)
- [Crowded stamps, hindsight and uneven scans](crowded-stamps.md)
- [What a twin may excuse](strict-twins.md)
- [What an sFlow agent's backlog may prove](hidden-backlogs.md)
- [An sFlow agent in arrears](arrears.md)
- [Caution for a step that no header has shown](unshown-steps.md)
- [Flows of a few packets](thin-flows.md)
- [The last survey of exporters, and the pairs that lacked a twin](last-survey.md)
- [A backlog speeds up every host, and a flood's end stops only one](who-speeds-up.md)
- [A smaller model of clocks and agents, and what was taken from it](small-exporter-model.md)
- [The last missed floods and wrong windows behind exporters](last-exporter-faults.md)
- [An uptime that stands still in a stall](frozen-uptime.md)
- [Sampling rates that may have been replaced](rival-rates.md)
- [Three habits of real networks](ordinary-export.md)
- [True time between nodes](true-time.md)
- [Counting a router once when it exports to two collectors](dual-export.md)
- [Exports that are copies only in part](unequal-copies.md)
- [Flows that all end far behind their headers](flows-far-behind.md)
- [Declared routers, and the copies that no record shows](declared-routers.md)
- [Copies of an export under faults](copies-under-faults.md)
- [Copies or parts, as a lasting fact](lasting-kinships.md)
- [Looking for copies among thousands of routers](looking-for-copies.md)
- [Sequence numbers behind a load balancer](balanced-numbers.md)
- [The collector's cost for each record](counting.md)
- [Receiving, and a collector on several cores](receive-path.md)
- [What a steady stream's datagram costs](steady-datagrams.md)
- [Old records on a shelf](old-records-on-a-shelf.md)
- [The lanes of a collector](lanes-of-a-collector.md)
- [One collector on several cores](a-line-of-stages.md)
- [What is left of a collector's cost, and of the memory](what-is-left-of-a-collector.md)
- [The time between deltas, and the number of shards](delta-interval.md)
- [Delta identity, closes and the spool](delta-identity.md)
- [The transport between nodes](transport.md)
- [Judging two million hosts over a sliding second](detection.md)
- [The test of chance](chance.md)
- [Lasting does not make traffic a flood](lasting-traffic.md)
- [The alarm lane](alarm-lane.md)
- [Counting signs by the time of their traffic](signs-by-time.md)
- [Choosing the protocols of a mixed flood](mixed-floods.md)
- [Choosing a rule's width and classes](choosing-a-rule.md)
- [A customer's total has a home](customer-totals.md)
- [Floods that only raise alerts](lookouts.md)
- [Trouble under every limit](under-every-limit.md)
- [Counting only what surely lies in a span](spans-under-slack.md)
- [Detecting under overload](replicas-under-load.md)
- [Admitting watches](admission.md)
- [Proving a storm's victims from excerpts](excerpts.md)
- [Blocking on half of the processor time](rations.md)
- [A rationed replica's lag made more work](lag-makes-work.md)
- [Sharing a replica's time by cost](shares-of-time.md)
- [Judging large targets on another thread](dossiers.md)
- [Knowing that a window is complete, and catching up](completeness.md)
- [A replica that is short of processor time](overload.md)
- [Agreeing on a saved minute](minutes.md)
- [A minute's counts and marks outlast its replicas](minutes-marks.md)
- [Where counts wait until their minute is saved](shelf.md)
- [Serving windows without slowing detection](serving-windows.md)
- [Letting the shards answer, and keeping what is final](shards-answer.md)
- [Answering while a replica is away, lags or comes back](answering.md)
- [Taking the leader out of the time to block](failover.md)
- [Decisions in the log, and filters that do not lapse](decisions.md)
- [One write to the edges for each flood](fan-out.md)
- [Wide filters at a distance](wide-filters-at-a-distance.md)
- [Adding up the edges' reports](adding-up-reports.md)
- [Orphans in turns](orphans-in-turns.md)
- [A controller that comes back](rejoining.md)
- [A controller's return](a-controllers-return.md)
- [A snapshot travels in pieces](snapshot-pieces.md)
- [Revoking a machine's keys](revocation.md)
- [Replacing owners, and keeping limits](sync.md)
- [Planned work](drains.md)
- [One record of who hears each router](who-hears-each-router.md)
- [A carrier's routine, checked by the manual](routine-checked.md)
- [A restore is declared](restore.md)
- [Backups while every node runs](backups-while-running.md)
- [Following the manual through restores, new keys and upgrades](following-the-manual.md)
- [The final check of 0.6.0: the manual, the scripts and real exporters](final-scripts-0.6.0.md)
- [Counting quiet seconds](quiet-counting.md), by shares that are now gone
- [One account of each attack, and doubt without estimates](account.md)
- [The account against known floods](account-checked.md)
- [Figures of different spans, and seconds that only seem whole](whole-seconds.md)
- [Two ends for every figure, and a look that lets nothing through](two-ends.md)
- [A kernel's counter has two ends](kernel-counters.md)
- [Floods inside a wide rule](floods-inside-wide-rules.md)
- [A customer's token sees only what has been opened to it](customers-tokens.md)
- [Customers have ids](customer-ids.md)
- [Every kind of token is checked in one way](checking-tokens.md)
- [When the rule budget is short](rule-budget.md)
- [Reconciling real edges](edges.md)
- [Routes that real routers take](edges-and-vendors.md)
- [Routes that are safe in any order](safe-routes.md)
- [Counters from several pollers](pollers.md)
- [Choosing a flood's matches](fingerprints.md)
- [Matches from the ledger to the edge](matches.md)
- [Giving up a match](giving-up-a-match.md)
- [Sparing the usual traffic](sparing-the-usual.md)
- [The rest of a flood that has changed](the-rest-of-a-changed-flood.md)
- [Usual traffic is a profile of ten minutes](usual-traffic.md)
- [A total's picks are a function of its traffic](picks-from-traffic.md)
- [Mimics, first filters, and floods of real packets](mimics-and-first-filters.md)
- [A choice of matches is followed by seven looks](looks-after-a-choice.md)
- [A storm's victims borrow their matches](borrowed-matches.md)
- [A crowd whose victims all get narrow matches](crowd-with-fine-rules.md)
- [A detector among 2,000 routers](many-routers.md)
- [A second thread for counting](a-thread-for-counting.md)
- [Judging a filter by its matches](judging-matches.md)
- [Stopping what a flow record hides](what-a-record-hides.md)
- [What `installed` means, and moving an edge](installed.md)
- [What a rule does to a packet](terms.md)
- [Blocks that never reach the edge](blocks-that-never-arrive.md)
- [A storm at a full FlowSpec edge](storm-at-a-full-edge.md)
- [Covers ahead of need](covers-ahead-of-need.md)
- [Filter, divert, blackhole](escalation.md)
- [A step up needs a proof](proved-steps.md)
- [Readings say what is sure](what-is-sure.md)
- [What careful blocks cost the main job](feature-cost.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [Reading the customer file](customer-file.md)
- [One source of configuration](plans.md)
- [A plan is dated after its commit](dating-plans.md)
- [One table of rows, changed by differences](one-table.md)
- [One prefix must not be one thread](placement.md)
- [Limits that can be learned](learning-limits.md)
- [A preview and a suggestion that say only what is known](preview.md)
- [What requests may hold together](request-memory.md)
- [Vetoes and assents](vetoes.md)
- [Controllers in a storm of rules](storms.md)
- [Hooks: where delivery is remembered](hooks.md)
- [Communities, customers' metrics, syslog and the image](outputs-for-other-tools.md)
- [The gravest page goes first](paging-order.md)
- [Feeding fifty dashboards](dashboard.md)
- [Unknown is not zero](screens.md)
- [A change meets the state that its review showed](reviews.md)
- [A lasting record of each attack](attack-records.md)
- [An attack has a head in the log, and its record is the saved account](attack-heads.md)
- [Whom to call: describing a flood from its specimens](whom-to-call.md)
- [A description is of the flood](describing-the-flood.md)
- [Incidents, and a hold for each row](incidents.md)
- [A report over a period](period-report.md)
- [A month in a second](a-month.md)
- [Performance of 0.3.0](performance-0.3.0.md)
- [The baseline](baseline.md)
- [Black-box checks](black-box-checks.md)
- [The final check of 0.6.0, from outside](final-check-0.6.0.md)
- [The final check of 0.7.0](final-check-0.7.0.md)
- [The final check of 0.8.0](final-check-0.8.0.md)
- [Fuzzing](fuzzing.md)
- [Who is sending, and what is never silently low](real-routers.md)
- [Exporters that others wrote](other-exporters.md)
- [Three real exporters, steady and stopped](three-real-exporters.md)
- [Separate machines, and ten times the carrier](scale.md)
- [The whole carrier, with a machine failing](whole-carrier.md)
- [Answers that do not wait for detection](desk.md)
- [Where the time goes](where-the-time-goes.md)
- [The shipped program](shipped-program.md)
- [Commands on a large plan](commands-on-a-large-plan.md)
- [A tier-1's worst hour](tier-1.md)
- [Straight to the shards, or through a tier](topology.md)
- [Keeping the truth of 12 million records a second](simulated-traffic.md)
- [A benchmark on the carrier's real traffic](benchmark.md)
- [The seeded simulator, and what it found](simulator.md)
- [The final seeds of 0.6.0, and why some failed](final-seeds-0.6.0.md)
- [A surge that fills a collector's queue](surges.md)
- [Matches that leak](matches-that-leak.md)
- [First filters in storms](first-filters-in-storms.md)
- [When traffic counts as stopped](surely-stopped.md)
- [What the fixes since 0.6.0 cost](cost-of-the-fixes.md)
- [More failures](more-failures.md): further seeds and overloads widened the known issues.
- [Stored files: damage, full disks and later versions](stored-files.md)
- [One version of a saved minute](one-version.md)
- [Upgrades at one moment](upgrades-at-one-moment.md)
- [A change is made once, and in its turn](changes-once.md)
- [One converter for what earlier releases stored](converter.md)
- [A new maintainer's review](review.md)
- [A quicker CI](quicker-ci.md)
- [Measurements of 0.3.0](measured-0.3.0.md)
- [Measurements of 0.4.0](performance-0.4.0.md)
- [Measurements from 0.6.0 until just before 0.8.0](performance-0.6.0.md)
- [A manual by tasks](manual.md)
- [A restore merges](a-restore-merges.md)
- [An upgrade is a pause](an-upgrade-is-a-pause.md)
- [Four rules for a change of rows](four-rules-for-rows.md)
- [Links have specimens of their own](link-specimens.md)
- [Matches on length, behind receive offload](merged-segments.md)
- [A replica goes by the age of its alarms](overload-by-age.md)
- [Floods between pulses, and across a step](pulses-and-steps.md)
- [Records that two exports share](shared-records.md)
- [What a carrier stands for after a short gap](short-gaps.md)
- [How a syslog server acknowledges](syslog-delivery.md)
- [Turns at a paced edge](turns-at-a-paced-edge.md)
- [Urgent work at the controllers](urgent-work-at-the-controllers.md)
- [What a BGP sync may conclude](what-a-bgp-sync-may-conclude.md)
- [What a minute is owed](what-a-minute-is-owed.md)
