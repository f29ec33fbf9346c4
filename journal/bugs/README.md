# Bugs, by kind

Each file says how one bug was found, how it showed, its cause, its fix and its test. Many of those fixes were later replaced by a design that removes the whole kind. [Those that are still open](still-open.md) have a list of their own.

## Routers' clocks and flow caches

[Intervals](../intervals.md) and [flow clocks](../flow-clocks.md) have the design that answers these.

- [A cache's first seconds blocked 0.899 times a limit](a-caches-first-seconds.md)
- [The mixes allowed more than the interface does](allowances-in-the-mixes.md)
- [A flood that is exported over 160 s late gets no rule and no alert](flood-exported-minutes-late.md)
- [A flood that was exported over two minutes late was never blocked](flood-two-minutes-late.md)
- [An ordinary flow cache passed for a clock step](flow-cache-taken-for-a-step.md)
- [Flow records were shortened when they should not be, and not when they should](flows-shortened-wrongly.md)
- [One idle router kept every window open](idle-router-held-windows.md)
- [A gap in an idle stream was excused](idle-stream-gap-excused.md)
- [A replaced collector forgot a router's lag](lag-from-a-later-replica.md)
- [Listed as bugs, but limits of what export shows](limits-of-what-export-shows.md)
- [A router that moved to another collector was called silent](moved-router-called-silent.md)
- [Short floods were missed in a new router's first seconds](new-router-hid-floods.md)
- [Flows that ended over ten minutes ago were counted at their arrival](old-flows-squeezed-into-the-present.md)
- [pmacct's microsecond stamps were not read](pmacct-microsecond-stamps.md)
- [A rule never ended behind an active timeout of 150 s](rule-never-ends-behind-a-long-timeout.md)
- [A cache's scan was judged before all of it had come](scan-judged-before-its-end.md)
- [A scan that slipped hid short floods behind softflowd](slipped-scan-hides-a-flood.md)
- [A steady IPFIX router's windows were partial after a small delay](steady-move-taken-for-a-step.md)
- [A step back that shortens a one-second flow still blocks](step-back-shortens-a-one-second-flow.md)
- [IPFIX uptimes with no boot time, or an outdated one, were misplaced](uptimes-without-a-boot-time.md)
- [Flows in whole seconds were squeezed](whole-second-flows-squeezed.md)
- [Flows that ended over ten minutes ago counted in the present](old-flows-counted-now.md)
- [Flow times an hour behind the headers hid every flood](flow-clock-behind-hid-floods.md)
- [Flows that ended over a day ago blocked a quarter of a limit](flows-over-a-day-old.md)
- [A window gave a precision of 0 while its traffic was a second off](precision-left-out-the-clock.md)
- [Thin flows got 0.85 times a limit blocked](thin-flows-heap-up.md)
- [Flows whose packets come in trains get 0.85 times a limit blocked](trains-heap-up.md)
- [Weak floods in thin flows were late or missed](caution-hid-floods-in-thin-flows.md)
- [A step back behind uneven scans got 0.75 times a limit blocked](uneven-scans-hide-a-step.md)
- [A faultless cache with wandering scans hid nine bursts in a row](wandering-scans-hid-bursts.md)
- [One step of an IPFIX clock hid a flood of two seconds](one-step-hid-a-flood.md)
- [Probes behind a repeater lost floods and blocked a host](routers-behind-a-repeater.md)

## sFlow turns and stalls

[sFlow backlogs](../sflow-backlog.md) and [spans under slack](../spans-under-slack.md) have the design.

- [Counters between an sFlow agent's turns blocked a steady host](counters-between-turns-blocked-a-steady-host.md)
- [A dip in an sFlow agent's traffic hid another host's flood](dip-hid-another-hosts-flood.md)
- [Host floods blocked their subnet when an sFlow turn was doubted](doubted-turn-blocked-a-subnet.md)
- [An sFlow agent's first turn at a collector hid a flood](first-sflow-turn-hid-a-flood.md)
- [An sFlow agent that was idle hides short floods](idle-sflow-agent-hides-short-floods.md)
- [A large burst after an sFlow agent's usual pause was missed](large-burst-after-a-pause.md)
- [A rule leaves part of a mixed flood after a missed sFlow turn](missed-turn-left-a-vector.md)
- [A flood was never blocked if its sFlow agent missed one turn](missed-turn-left-no-room.md)
- [Two turns a second apart added up in the detector's past](past-kept-by-tenths-crossed-a-limit.md)
- [A quiet sFlow agent hid a burst for three seconds after a flood](quiet-sflow-agent-hid-a-burst.md)
- [Repeated short stalls of an sFlow agent get a steady host blocked](repeated-sflow-stalls-block-a-steady-host.md)
- [A datagram of counters was taken for a thin sFlow turn](sflow-counters-hid-a-flood.md)
- [Swings in other traffic got steady hosts blocked behind pmacct's sFlow](sflow-swings-blocked-steady-hosts.md)
- [Swings in other traffic hid floods behind pmacct's sFlow](sflow-swings-hid-floods.md)
- [A thin sFlow turn hid a backlog, and steady traffic was blocked](sflow-thin-turn.md)
- [An sFlow timer's jitter got 0.7 times a limit blocked](sflow-timer-jitter.md)
- [A flood on one host got its neighbour blocked behind pmacct's sFlow](sflow-timer-quickens.md)
- [An sFlow turn was taken to stand for less time than it did](sflow-turn-stood-for-too-short-a-time.md)
- [pmacct's sFlow got a small flood's neighbour blocked](sflow-turns-at-uneven-times.md)
- [A complete window behind pmacct's sFlow can still be far off](sfprobe-window-complete-and-wrong.md)
- [A short pause of pmacct hides floods](short-pmacct-stall-hides-floods.md)
- [pmacct's sFlow had no complete window at an even 1,600 samples a second](steady-uneven-turns-always-partial.md)
- [An sFlow stream that thinned, or paused by habit, passed for stalled](thin-sflow-taken-for-a-stall.md)
- [An sFlow turn passed for a rise of the victim's TCP](turn-passed-for-a-rise.md)
- [Behind pmacct, one small flood in twenty was missed](uneven-sflow-turns-hid-small-floods.md)
- [A steady sFlow timer's windows were partial when its traffic varied](varying-sflow-was-partial.md)
- [An agent's many short pauses got half of a limit blocked](short-pauses-add-up.md)
- [A lasting flood after an agent's pulses was blocked late](pulses-hid-a-lasting-flood.md)
- [Pulsing traffic hid an sFlow agent's next floods](pulses-hid-floods.md)
- [One lull let an agent's later pauses block its hosts](an-old-lull-let-a-paused-agent-block.md)
- [Routers whose caches listed the same senders counted once](two-caches-with-the-same-senders-counted-once.md)
- [A frozen uptime beside a draining path got 0.75 times a limit blocked](frozen-uptime-as-a-path-drains.md)
- [A collector's deafness was taken for an agent's stall](collectors-deafness-was-taken-for-a-stall.md)

## Decoding and sampling rates

[What is a sample](../what-is-a-sample.md) has the design.

- [A collector kept a rate that was replaced early in a cut, or while it was isolated](rate-replaced-in-a-cut.md)
- [A returning collector misses that a sampling rate has changed back](returning-collector-misses-a-change-back.md)
- [A rate that is heard on an empty disk passes for a change](empty-disk-made-a-rate-new.md)
- [An announced rate was never forgotten](announced-rates-never-lapsed.md)
- [An IPv6 extension header was taken for a protocol](extension-header-as-protocol.md)
- [A router with no ports got its UDP floods blocked as fragments only](no-ports-taken-for-fragments.md)
- [A collector believed the sampling rates on an old disk](old-disks-sampling-rates.md)
- [A router's only rate or timeout never lapsed](only-rate-never-lapsed.md)
- [A rate that was announced in a domain of its own was lost for good](options-domain-lost-its-rate.md)
- [A router whose datagrams each came from a new port was never followed](port-for-each-datagram.md)
- [A router with no ports and no TCP got a rule on fragments alone](portless-export-with-no-tcp.md)
- [A rate that was changed, changed back and changed again was not believed](rate-changed-three-times.md)
- [A router's second reboot revived the rate from before its first](second-reboot-revived-a-rate.md)
- [A slower sampler's rate lapsed once](slower-rate-lapsed-once.md)
- [A rate that was announced less often than another lapsed in every round](slower-rate-lapses-in-every-round.md)
- [A replica that was away erased a collector's current sampling rates](stale-replica-erased-rates.md)
- [Two counters from one socket passed for one stream](two-counters-in-one-socket.md)
- [A sparser NetFlow v5 rate got cached flows blocked](v5-rate-change-and-cached-flows.md)
- [A NetFlow v5 router with several sampling rates hid floods for good](v5-samplers-taken-for-changes.md)
- [A returning collector blocked by its old sampling rate](returning-collectors-old-rate.md)
- [A collector that a router could not reach blocked by its old sampling rate](cut-off-collectors-old-rate.md)
- [An expanded sFlow sample that left the device counted](expanded-sample-leaving-the-device.md)
- [The padding after a bare IPv6 header was read as ports](padding-was-read-as-ports.md)

## Copies of one router's export

[Dual export](../dual-export.md) and [declared routers](../declared-routers.md) have the design.

- [Resent and filtered copies were misjudged](resent-copies-are-judged-anew.md)
- [A router's only collector is retired while the router pauses](retired-while-its-router-paused.md)
- [A collector is drained just as its cut from every node heals](drain-after-a-whole-cut.md)
- [One shared scan made true copies add up](shared-scan-made-copies-add-up.md)
- [A drain or a retirement trusted a copy with no IPv6](drain-trusts-a-copy-without-ipv6.md)
- [A drain trusted a collector that reached no replica](drain-trusted-a-cut-off-collector.md)
- [A drain trusted replicas that had compared nothing](drain-just-after-the-aggregators-restart.md)
- [A collector was drained just as its cut from the replicas healed](drain-just-after-a-cut-heals.md)
- [A collector could be retired where its drain was refused](retirement-trusted-what-a-drain-did-not.md)
- [A router's only collector was retired while it was away](retired-while-it-was-away.md)
- [Routers that see the same senders in turn were taken for copies](routers-in-turn-taken-for-copies.md)
- [The first turns of two copies were added up](first-turns-of-two-copies.md)
- [A datagram lost between an agent's first turns got a host blocked](loss-between-the-first-turns.md)
- [The lesser of two copies completed a window](lesser-copy-completed-a-window.md)
- [Exports of one address that shared a third of their records added up](copies-that-shared-a-third.md)
- [A wiped collector forgot a silent router when every replica restarted](wiped-collector-forgot-a-silent-router.md)
- [Two halves of a flood were taken for copies](balanced-flood-taken-for-copies.md)
- [A rule's routers and sources were doubled when both copies went to one collector](copies-doubled-a-rules-sources.md)
- [Copies from another address, format or domain counted twice](copies-from-another-address.md)
- [Copies with their own sequence numbers counted twice](copies-with-their-own-numbers.md)
- [A copy on a slow path counted twice](delayed-copy.md)
- [A path that got quicker was taken for a second export](quicker-path-taken-for-a-second-export.md)
- [A second export on a quicker path was added to the first](quicker-second-copy.md)
- [A restarted replica forgot which exports were copies](restarted-replica-forgot-copies.md)
- [Two copies at one collector counted twice](two-copies-at-one-collector.md)
- [A flood that only one of two exports had was missed](flood-in-the-fuller-copy.md)
- [The lesser copy stood for a fuller one that had fallen silent](fuller-copy-falls-silent.md)
- [When copies began to differ, their past counted twice](parted-copies-doubled-their-past.md)
- [An sFlow copy with another agent address counted twice](copy-with-another-agent-address.md)
- [Copies that left at different moments counted twice](copies-sent-at-other-moments.md)
- [Two routers that had shared a series stayed copies](two-routers-stayed-copies.md)
- [Copies that left at different moments counted twice when they were sent again](resent-copies-at-other-moments.md)
- [Copies from two addresses doubled windows that were sent again](resent-copies-lost-their-link.md)
- [A collector forgot a sampling rate that had never changed](rate-that-always-differed.md)
- [A collector blocked by its old sampling rate after every node had restarted](old-rate-after-all-restart.md)
- [A loss in one second excused missing records in another](loss-hid-unequal-copies.md)
- [Copies from two addresses counted twice if they shared no series](copies-that-share-no-series.md)
- [After its collector restarted, an agent was taken for a copy of its former life](agent-taken-for-its-former-life.md)
- [Adjacent complete windows held different copies](adjacent-windows-held-different-copies.md)
- [Shared records blocked innocent hosts in three ordinary set-ups](shared-records-blocked-hosts.md)

## A rule's width and protocols

[Choosing a rule](../choosing-a-rule.md) has the design.

- [A total's waiting picks piled up](waiting-picks-piled-up.md)
- [An IPv6 flood with an overlong options header passes its rule](overlong-ipv6-options-pass.md)
- [A replica that was held up gave host floods their subnet](held-replica-blocked-a-subnet.md)
- [Mean lengths hide a carpet behind its hosts' matches](mean-lengths-hide-a-carpet.md)
- [A total picked a subnet for a flood that had moved](total-picks-a-subnet-for-a-moved-flood.md)
- [A total blocked its busiest innocent row](total-blocked-its-busiest-row.md)
- [Each of a total's rules took the kinds of all the others](total-gave-every-pick-every-kind.md)
- [A second vector took a service that the usual traffic lacked](usual-traffic-was-never-renewed.md)
- [A small service on a busy host was thinned away](small-service-was-thinned-away.md)
- [A slow ramp keeps its whole protocol dropped](ramp-kept-its-whole-protocol.md)
- [A storm left its victims' services dropped](storm-left-services-dropped.md)
- [A coarse rule behind hidden drops was called inseparable](hidden-flood-called-inseparable.md)
- [Usual traffic stepped a rule up to a blackhole](usual-traffic-stepped-a-rule-up.md)
- [Holding detection to a plain reference](detection-against-a-reference.md)
- [A cache's first 50 ms of host floods were taken for a carpet](first-scan-taken-for-a-carpet.md)
- [A /24's former shard blocked all of it for floods on single addresses](former-shard-blocked-a-subnet.md)
- [Host floods that were half in a flow cache got their /24](half-cached-host-floods.md)
- [A flood on one host widened the cover around it](host-flood-widened-a-cover.md)
- [Floods on single addresses blocked their /24](host-floods-blocked-their-subnet.md)
- [Each host's rule put off its subnet's deadline](hosts-rules-put-off-the-deadline.md)
- [Innocent traffic in a flow cache delays a prompt carpet](innocent-cache-delays-a-carpet.md)
- [A carpet far under its hosts' limits waited for them](light-carpet-waited.md)
- [A flood of long flows had no past to be compared with](long-flows-had-no-past.md)
- [A mixed flood of low worth was stopped late after collectors restarted](mixed-flood-after-restarts.md)
- [A row's move restarted the proof of a flood](move-restarted-a-slow-proof.md)
- [A narrow rule hid floods that it did not match](narrow-rule-hid-other-floods.md)
- [A rule's collateral left out an operator's matches](collateral-left-out-an-operators-matches.md)
- [A flood on one host turned its subnet's rule on every neighbour's service](host-flood-widened-its-subnets-rule.md)
- [One customer's rule hid the floods of another, whom it spares](neighbours-rule-hid-a-spared-flood.md)
- [A rule matched on lengths and flags that no packet had](matches-on-what-no-edge-sees.md)
- [Traffic that a match might hit counted as stopped](unsure-traffic-counted-as-stopped.md)
- [An edge's count of no drops changed nothing](no-drops-changed-nothing.md)
- [A ninth match dropped the victim's whole service](ninth-match-took-the-service.md)
- [The rule after a withdrawal or an expired order took an innocent protocol](next-rule-took-the-service.md)
- [A slow ramp was taken for the service, and diverted](ramp-taken-for-the-service.md)
- [New matches let a stopped flood through](new-matches-released-a-flood.md)
- [A mixed flood stayed over its limit while a collector was away](mixed-flood-beside-an-absent-collector.md)
- [A mimic or a second vector got past its first matches](mimic-got-past-its-first-matches.md)
- [A customer's total blocked more hosts than it needed](total-blocked-too-many-hosts.md)
- [A flood of a dozen flows cost its whole protocol](few-flows-cost-the-protocol.md)
- [A probe before a flood was taken for the service](probe-taken-for-the-service.md)
- [A rule's collateral said 0 while it hit the service](collateral-said-zero.md)
- [Host floods that were stopped got their subnet blocked](stopped-floods-blocked-their-subnet.md)
- [What a held collector lost was taken for a quiet past](late-heard-router-made-a-vector.md)
- [A collector that had reconnected was never waited for again](reconnected-collector-never-awaited.md)
- [A flood on never-block addresses blocked only their neighbours](never-block-flood-blocked-its-neighbours.md)
- [One flooded address blocked a whole /13](one-flood-blocked-a-cut-row.md)
- [A host's own traffic passed for a rise where its row had just moved](own-traffic-rose-where-its-row-moved.md)
- [A UDP flood's rule takes the host's own pulsing TCP](pulsing-tcp-was-taken.md)
- [Host floods blocked their subnet when their cache had a quiet collector](quiet-collectors-cache-blocked-a-subnet.md)
- [Removing a nested row blocked the row around it](removed-row-blocked-the-row-around-it.md)
- [A replica that had been cut off got a /24 blocked for floods that had their own rules](returning-replica-blocked-a-subnet.md)
- [A new rule took a vector that had ended](rule-took-an-ended-vector.md)
- [A rule took the innocent protocol](rule-took-the-innocent-protocol.md)
- [The lags of a scanned cache passed for a rise of the victim's TCP](scanned-cache-passed-for-a-rise.md)
- [One protocol of a mixed flood was never added to its rule](slow-rise-is-never-added.md)
- [A /24 at ten times its limit was never blocked](subnet-hidden-by-its-hosts.md)
- [A /24 at 2.6 times its limit waited four seconds](subnet-waited-past-its-deadline.md)
- [Time that nobody saw counted against host floods](time-that-nobody-saw.md)
- [A flood that grew behind a flow cache widened a working rule](growing-flood-taken-for-a-miss.md)
- [One missed vector widened all the others](one-miss-widened-every-vector.md)
- [A working rate limit was taken for a miss](rate-limit-taken-for-a-miss.md)
- [A poller that was away was taken for a filter that misses, or for a flood's end](dead-poller-widens-a-rule.md)
- [Packets from before a filter counted as missed, and dropped TCP hid a miss](packets-before-the-filter-were-missed.md)
- [A storm's first filters named single ports](first-filters-fitted-to-new-flows.md)
- [Orders that reach a spared row were refused, or misdescribed](orders-in-a-spared-row.md)
- [A returning replica dropped the service](returning-replica-dropped-the-service.md)
- [A slow commit gave a customer's total a rule too many](slow-commit-added-up-picks.md)

## Rules that ended too soon or too late

[The account](../account.md) has the design.

- [Adding an enforcer restarted every count](added-enforcer-restarts-count.md)
- [A rule ends in mid-flood, since nftables counts merged segments as one packet](merged-segments-end-a-rule.md)
- [Adding a shard restarted the quiet count of a rule that moved to it](added-shard-restarted-a-quiet-count.md)
- [An alert ended while its flood went on unseen](alert-ended-in-mid-flood.md)
- [Floods that a cover blocked stayed listed as alerts](alert-outlives-its-cover.md)
- [A cover did not know the floods that it had on other shards](cover-across-shards.md)
- [A cover did not know its own floods' collectors](cover-forgets-dead-collector.md)
- [A cover forgot the silent edge that held the rule it replaced](cover-forgets-silent-edge.md)
- [A cover was judged by its sum, and not by its hosts](cover-judged-by-its-sum.md)
- [A cover kept the limits that its floods had crossed](cover-kept-the-limits-of-its-floods.md)
- [A cover that was made during a cut ended in mid-flood](cover-made-in-a-cut-ended.md)
- [An order on a cover got half of its row blocked](order-on-a-cover-blocked-half-a-row.md)
- [A cover overrode the terms of a row inside it](cover-overrode-an-inner-row.md)
- [A cover could end over an inner row's flood that was partly hidden](inner-rows-flood-in-two-parts.md)
- [A cover of subnets ended late after their limit was raised](cover-outlasted-a-raised-subnet-limit.md)
- [A flood at 16 times a total got no reserved place](large-total-got-no-reserved-place.md)
- [A host's rule ends while its drops keep the customer's total under its limit](rule-ends-while-its-total-is-flooded.md)
- [A flow cache that carries none of a flood holds its rule for a timeout](usual-long-flows-hold-a-rule.md)
- [Four simulator seeds in which a rule ends late](late-ends-in-four-seeds.md)
- [A lower budget during a pause unblocked floods](lower-budget-in-a-pause.md)
- [`alert_only` left a flood's matches beside an order](alert-only-left-matches-beside-an-order.md)
- [An order by consent erased a forced one](consented-order-erased-a-forced-one.md)
- [A dissolved row's rule can end just after its flood is back](dissolved-rows-rule-ends-though-flood-is-back.md)
- [Diverted traffic was taken for quiet](diverted-traffic-was-taken-for-quiet.md)
- [Drops were judged by the wrong class's limit, both ways](drops-and-class-limits.md)
- [A stall that was over held a later flood's rule](earlier-stall-held-a-rule.md)
- [Five faults that came with the fixes to the ends of rules](ends-after-the-awaited-exporters.md)
- [Ends that cannot be told from a flood](ends-that-cannot-be-told.md)
- [A rule ended when its flood moved to a collector that was dead all along](flood-moves-to-dead-collector.md)
- [A cover and a rule inside it both ended in mid-flood](flood-split-between-a-cover-and-a-rule.md)
- [Behind a flow cache, rules ended in mid-flood](flow-cache-ends-rule.md)
- [A follower's restart held every rule for ten minutes, if any edge was down](follower-restart-holds-rule.md)
- [A stall from before a collector's restart held a later rule](inherited-stall-holds-a-rule.md)
- [A blackhole or a rate limit never ended under ordinary traffic](innocent-traffic-counted-twice.md)
- [A moved rule's last seconds were read without their late records](late-records-missed-the-former-shard.md)
- [A share that an edge showed later excused its earlier silence](late-share-excused-an-earlier-silence.md)
- [A rule was measured against a limit that had been raised](load-against-an-old-limit.md)
- [Rules that ended 84 s after their floods, with "no fault"](lost-datagram-delays-a-rules-end.md)
- [A row's move restarted the quiet count behind a flow cache](moved-row-behind-a-flow-cache.md)
- [A moved rule ended while its flood's only router was silent](moved-rule-forgets-routers-share.md)
- [An unrelated router held a moved rule without end](moved-rule-held-by-unrelated-router.md)
- [A rule that had just changed shards missed its flood's return](moved-rule-missed-its-floods-return.md)
- [Open seconds were valued by a guess, and not by the routers that they wait for](open-seconds-by-their-exporters.md)
- [An operator's narrow rule kept a flood's protocol for good](operators-rule-keeps-flood.md)
- [An operator's rule shed a flood's protocol in mid-flood](operators-rule-sheds-a-flood.md)
- [An order that ran out in mid-flood left a gap](order-expired-in-mid-flood.md)
- [An order that shared a counter left a gap for a hidden flood](order-shared-its-counter.md)
- [Trusted traffic under an operator's blackhole was reported as an attack](blackholes-last-drops-were-a-flood.md)
- [A diverted rule was installed though no router had its drop](diverted-rule-installed-without-its-drop.md)
- [A restore put an expired blackhole back for a moment](restore-revived-an-expired-order.md)
- [An order that ran out while nothing could be committed released its flood](order-ran-out-in-an-outage.md)
- [An ordered step that ran out took the flood's own step with it](ordered-step-took-the-floods-step.md)
- [Usual traffic earned and held a blackhole](usual-traffic-held-a-blackhole.md)
- [An unrelated rate limit kept an ending order in a shared counter](rate-limit-kept-an-order-in-a-shared-counter.md)
- [A drop was refused for packets that were only redirected](drop-refused-under-a-redirect.md)
- [A redirect lifted matches whose action an operator had chosen](redirect-lifted-chosen-matches.md)
- [A rate limit gave way to a redirect for all of its packets](rate-limit-gave-way-to-a-redirect.md)
- [A small nftables rate limit dropped everything](small-rate-limit-dropped-all.md)
- [Rules were installed though GoBGP selected no route](no-best-path-was-installed.md)
- [A full edge took a rule back into its cover before its blackhole](full-edge-took-a-rule-back-before-its-blackhole.md)
- [A wider redirect takes traffic from an automatic blackhole](redirect-takes-from-a-blackhole.md)
- [An expired order stayed for another match's flood](expired-order-stayed.md)
- [An order that ran out left a whole protocol dropped, or a gap beside another match](order-ended-as-a-whole-protocol.md)
- [Counters were taken for a flood that they did not prove](counters-taken-for-the-wrong-flood.md)
- [One rule that an edge lacked hid the misses of all the others](stuck-rule-hid-misses.md)
- [An nftables rate limit is charged at each pass through prerouting](rate-limit-charged-at-each-pass.md)
- [A customer's own inner row holds a wide rule for ever](own-inner-row-holds-a-rule.md)
- [A pulse during a cut was forgotten when the site returned](pulse-in-a-cut-is-forgotten.md)
- [What a collector saw in a cut is judged by its routers' peaks](pulses-in-a-cut-are-judged-roughly.md)
- [An enforcer's quick restart passed a second off as whole](quick-restart-passes-for-a-whole-second.md)
- [A raised limit ended a rule six seconds early](raised-limit-ended-a-rule-early.md)
- [A rate-limited flood did not escalate](rate-limited-flood-never-escalates.md)
- [A wide rule's drops were credited to a rule inside it](repeated-routes-drops-were-the-inner-rules.md)
- [Restarted controllers forgot an edge's share, and ended its rule in mid-flood](restart-forgets-edges-shares.md)
- [An edge that returned and died unheard let its rule end](returning-edge-ends-rule.md)
- [The routers' counters made a diverted flood look quiet](routers-counters-end-a-diversion.md)
- [An unrelated flow cache held alerts, and rules that were committed late](routers-of-a-flood-without-a-rule.md)
- [A row's move restarted its rules' counts](row-move-restarts-count.md)
- [Several pollers were taken for one](several-pollers-shared-one-meter.md)
- [A live poller that posted less held its rule](fewer-posts-held-a-rule.md)
- [A long order's end took the service down](long-order-ended-over-the-service.md)
- [An order on a subnet leaves a gap for one host's flood](subnets-order-leaves-a-gap.md)
- [A restart renewed a dead poller's ten minutes](restart-renewed-a-dead-poller.md)
- [After one long flood, counters never proved a miss](long-flood-ended-widening.md)
- [A paused enforcer invented a poller](pause-invented-a-poller.md)
- [A rule ended when its poller died just as other drops ended](poller-died-as-drops-ended.md)
- [A flood that ended as its filter went in left every edge with a share of nothing](short-flood-showed-no-shares.md)
- [Counters posted every 1.3 s blackholed a flood under the size](slow-counter-loop.md)
- [A flood split between two kinds of edge lost its rule](split-flood-looks-quiet.md)
- [A wide filter's hidden drops may be an inner host's, or its neighbours'](split-floods-and-neighbours.md)
- [A hidden SYN flood passed for its host's usual TCP](syn-flood-passed-for-usual-tcp.md)
- [An uncommitted filter left an edge in mid-flood](uncommitted-filter-leaves.md)
- [A limit that was turned off or raised still held a rule or a cover](unlimited-keeps-a-rule.md)
- [A silent router that never carried a flood held its rule for eleven minutes](unrelated-silent-router.md)
- [A subnet's rule ended while it dropped a host's flood](unruled-host-ends-subnets-rule.md)
- [Ordinary TCP kept a host with a SYN limit blocked for 30 minutes](usual-tcp-held-a-rule.md)
- [Innocent traffic through a flow cache held a rule for that cache's timeout](usual-traffic-through-a-cache.md)
- [A cover that waited at a full edge ended in mid-flood](waiting-cover-ends-in-mid-flood.md)
- [An order on a subnet's cover ended its matches in mid-flood](order-ended-a-subnets-cover.md)
- [A rule ends in mid-flood, since the export counts frames and nftables does not](frames-ended-a-rule.md)
- [A rule's end that committed late took the filter off a flood that was back](late-end-let-a-flood-through.md)
- [A total's rule began its quiet count again when its row changed hands](moved-row-restarted-a-totals-quiet-count.md)
- [A removed row's rule ended in mid-flood](removed-rows-rule-ended-in-mid-flood.md)
- [One short gap a minute kept every rule](short-gaps-kept-every-rule.md)

## Attack records and reports

[The account](../account.md) and [attacks' heads](../attack-heads.md) have the design.

- [A rule's record took a trusted transfer for the start of its flood](a-record-began-with-trusted-traffic.md)
- [A wider drop takes a part of a rate-limited flood out of its upper end](wider-drop-lowers-a-load.md)
- [A UDP flood from port 0 counts twice at an nftables edge](port-zero-counts-twice.md)
- [A paused enforcer makes a record's peak too high](paused-enforcer-raises-a-peak.md)
- [A cover's record takes its neighbours' usual traffic for the flood](cover-record-counts-usual-traffic.md)
- [A blocked flood was paged and reported as not blocked](blocked-flood-paged-as-not-blocked.md)
- [A kept rule's renewed record took it out of incidents](renewed-record-left-its-incident.md)
- [A flood that passed was reported as blocked](passed-flood-reported-as-blocked.md)
- [A preview was wrong beside trusted sources](preview-beside-trusted-sources.md)
- [A review's shares were outside their margin](review-outside-its-margin.md)
- [An operator's rule had a peak from before it](peak-from-before-an-order.md)
- [A volume counted the drops from before its rule's proof twice](drops-ahead-of-a-proof-counted-twice.md)
- [A record gave the reason for which its rule ended later](record-gave-its-rules-later-reason.md)
- [A complete point of a curve was above the export](curve-point-above-the-export.md)
- [Under an alert on a total, a record had one second of its flood](alert-on-a-total-recorded-one-second.md)
- [A review took a flood under an order for the usual traffic](review-took-an-ordered-flood-for-usual.md)
- [A flood that was blocked by hand was two attacks](flood-blocked-by-hand-was-two-attacks.md)
- [An alert's record counted a nested customer's traffic](alert-counted-a-nested-customer.md)
- [An alert's record missed export that revised complete windows](alert-record-missed-revisions.md)
- [Alerts that ended together left no record](alerts-that-end-together-leave-no-record.md)
- [A past attack passed to the prefix's next customer](attack-passed-to-the-next-customer.md)
- [Attack records were deleted early at 2 GiB](attack-records-deleted-early.md)
- [Attack records missed late export, and `suggest` learned the attack](attack-records-missed-late-export.md)
- [A flood under a wider rule was reported as not blocked, and counts twice](blocked-flood-reported-as-not-blocked.md)
- [`attacks report` still listed other customers' ranges](command-line-report-names-other-customers.md)
- [An earlier owner's record took the next owner's drops](cut-link-gave-drops-to-the-earlier-owner.md)
- [An attack's dropped total was short after the controllers were away in turn](dropped-total-short-after-outages-in-turn.md)
- [Exact attack records can be marked as lower bounds](exact-records-marked-as-lower-bounds.md)
- [A late first report, or a reloaded ruleset, set a false peak](false-peak.md)
- [Behind a flow cache, a flood was dated from its detection](flood-dated-from-its-detection.md)
- [A rule that was committed late gave the next owner's drops to the first owner](late-commit-gave-drops-to-the-earlier-owner.md)
- [A new owner's record holds the earlier owner's seconds](new-owners-record-has-earlier-owners-seconds.md)
- [A target's next owner got the earlier owner's drops in its record](next-owner-got-the-earlier-owners-drops.md)
- [A controller on an old disk invents a change of hands](old-disk-invents-a-change-of-hands.md)
- [A rate-limited flood was reported at half its size](rate-limited-flood-halved.md)
- [A rule's record began with trusted traffic of the flood's own kind](record-began-with-trusted-traffic-of-its-kind.md)
- [A record lacked what was dropped ahead of a slow commit](record-lacked-drops-ahead-of-the-commit.md)
- [A record left out a flood's second vector](record-missed-a-second-vector.md)
- [Behind a flow cache, a record left out an earlier pulse](record-missed-an-earlier-pulse.md)
- [An attack was recorded for the wrong owner of its target](record-of-the-wrong-owner.md)
- [A record was a tenth of its complete window, and said complete](record-short-of-its-complete-window.md)
- [An ended attack's record took in the next one on its target](record-took-in-the-next-attack.md)
- [A rule's recorded peak was up to a third too high](recorded-peak-too-high.md)
- [A reload made a record judge earlier seconds by the new limit](reload-rewrote-a-record.md)
- [A report claimed filtering that never was, and named another customer](report-claimed-filtering.md)
- [`attacks report ADDRESS` wrote another customer's report](report-was-another-customers.md)
- [A report went by its rule's last state](report-went-by-the-rules-last-state.md)
- [A controller's restart rewrote the records of ended attacks](restart-rewrote-ended-records.md)
- [A returning controller made a second record of a new owner's attack](returning-controller-doubled-a-record.md)
- [A controller whose sums of drops were short still called later seconds complete](short-sums-marked-complete.md)
- [A subnet's record took in a host's flood](subnets-record-took-in-a-hosts-flood.md)
- [A SYN flood's record held the customer's own traffic](syn-flood-had-the-customers-bytes.md)
- [A record took the seconds of its target's previous record](two-records-counted-the-same-seconds.md)
- [A rule's end and an alert's limit were told wrongly after a reload](untrue-words-on-a-rules-end.md)
- [A withdrawal in mid-flood loses its last second's drops](withdrawal-loses-last-drops.md)
- [The record of a rule that was withdrawn in mid-flood was short](withdrawn-rules-record-was-short.md)
- [An ended attack record lost its sources](ended-record-lost-its-sources.md)
- [The alert of a host with its own row recorded one second of its flood](host-rows-alert-recorded-one-second.md)
- [A record has more drops than its edges reported](record-has-more-drops-than-its-edges.md)
- [A change of rows left complete zeros in an attack's record](changed-rows-left-zeros-in-a-record.md)
- [A flood on an address with an order was in no incident](flood-on-an-order-had-no-incident.md)
- [Hidden floods passed an audition, and two records lay outside their bounds](four-seeds-of-0.8.0.md)

## Edges and their budgets

[Safe routes](../safe-routes.md) and [installed](../installed.md) have the design.

- [A wide diversion turned an inner row's drop into a rate limit](a-diversion-opens-an-inner-rows-drop.md)
- [A diverted rule is installed while its flood passes to an inner row](diverted-rule-lacks-its-inner-filter.md)
- [Under a wider blackhole, a flood passes another edge with no alert](flood-under-a-blackhole-has-no-alert.md)
- [An operator's drop spares the customer's own inner row](order-spares-its-own-customers-row.md)
- [On a stale nftables bundle, a rule ended in mid-flood](a-stale-bundle-ends-a-hidden-rule.md)
- [A stale bundle for the same GoBGP withdrew every block](a-stale-bundle-for-the-same-gobgp.md)
- [A host was blackholed under `alert-only`](alert-only-blackholed-a-host.md)
- [Four alerts did not fire for their causes](alerts-that-did-not-fire.md)
- [At a full edge, a redirect that no router got was installed every other second](an-unexported-redirect-flaps.md)
- [An edge that cannot filter confirmed filters](blackhole-only-edge.md)
- [Blocks were withheld from a BGP session that came back](blocks-withheld-without-a-session.md)
- [The budget's alert could not fire for ordinary floods](budget-alert-could-not-fire.md)
- [A reload put the budget under the operators' rules](budget-below-operators-rules.md)
- [A cover pushed other customers' filters off the routers](cover-displaces-filters.md)
- [A dead edge that had been full held covers back](dead-edge-holds-covers-back.md)
- [A diversion stopped at a row that owned none of its /24](diversion-stops-at-an-outer-row.md)
- [A diversion took never-block addresses, and customers who had not opted in](diversion-takes-neighbours.md)
- [An admin's diversion announced nothing](diversion-that-announced-nothing.md)
- [A rule that could hit no packet stayed `pending` in nftables](empty-chain-stayed-pending.md)
- [An edge with an empty disk took no filter while no controller could vote](empty-edge-without-a-leader.md)
- [A rule that ended inside a wider one never left a real edge](ended-filter-stays-inside-a-wider-one.md)
- [An enforcer that restarted alone stopped watching its edge](enforcer-alone-stops-watching.md)
- [An export policy and many sessions stalled the edge](export-policy-stalled-the-edge.md)
- [A rule was installed though an export policy withheld its route](export-policy-withholds-a-route.md)
- [A former edge that did not work kept a rule from the one that did](failed-former-edge-keeps-a-rule.md)
- [With a former edge, ordinary traffic counted twice](former-edge-holds-a-rule-for-ever.md)
- [A stale bundle or an unfinished move withdrew every blackhole](former-edge-loses-its-blackholes.md)
- [A rule that only a former edge carried ended in mid-flood](former-edges-drops-are-not-counted.md)
- [A former GoBGP ignored the never-block list, kept withdrawn rules and lost diversions](former-gobgp-is-not-followed.md)
- [A former GoBGP kept a withdrawn wide rule](former-gobgp-keeps-a-wide-rule.md)
- [A former GoBGP gave its last tenth to nobody](former-gobgp-keeps-no-last-tenth.md)
- [Fragments passed a `dns` filter](fragments-passed-a-dns-filter.md)
- [Small fragments, and packets with no flags, passed their rule behind flow caches](flow-caches-blur-a-flood.md)
- [A sampled SYN flood of mixed lengths got all of TCP dropped](sampled-syn-flood-took-all-tcp.md)
- [A FlowSpec rule on icmp missed the other family's number](icmp-of-the-other-family.md)
- [Rules said `installed` while the routers had nothing](installed-while-nothing-is-dropped.md)
- [With no enforcer left, rules said `installed`](installed-with-no-edge.md)
- [A rule stayed `installed` though a new enforcer never had it](installed-without-the-new-edge.md)
- [Later IPv6 fragments of AH passed an nftables rule on `other`](ipv6-ah-fragments-pass.md)
- [A narrower rate limit lifted a wider, stricter one](looser-limit-hides-a-wider-one.md)
- [After a lost disk, a waiting rule took a redirect's places](lost-disk-gives-a-redirects-places-away.md)
- [A block with thousands of small customers inside got no FlowSpec route](many-spared-neighbours.md)
- [A mended export policy made an unsent rule `installed`](mended-policy-sent-nothing.md)
- [More traffic undid a block](more-traffic-undid-a-proof.md)
- [A narrower rule opened a hole in a wider one](narrower-rule-opens-a-wider-one.md)
- [At a full edge, a never-block address is dropped between two BGP updates](never-block-dropped-while-its-route-is-exchanged.md)
- [Three changes to the nftables table were never undone](nftables-changes-not-undone.md)
- [nftables took 15 s for many rules on ICMP and other protocols](nftables-slow-with-icmp.md)
- [At a full FlowSpec edge, no cover could spare a range](no-cover-over-a-spared-range.md)
- [A FlowSpec edge kept no tenth for large floods](no-last-tenth-at-flowspec.md)
- [An enforcer on an old disk turned a drop into an old rate limit](old-disk-weakens-a-block.md)
- [One long FlowSpec route took every filter off the router](one-long-route-took-every-filter.md)
- [One filter that could not be installed kept all later rules pending](one-stuck-filter.md)
- [Overlapping rate limits stalled a FlowSpec edge](overlapping-rate-limits-stalled-the-edge.md)
- [During a pause a blackhole never stepped down](pause-keeps-blackhole.md)
- [A pause of GoBGP left a route with the wrong action](paused-gobgp-keeps-an-action.md)
- [Redirects were counted short, and crowded out a never-block route](redirects-counted-short.md)
- [A reload that left an edge short of routes took off an operator's rule](reload-evicts-an-operators-rule.md)
- [A reload evicted floods that had grown large](reload-evicts-floods-that-grew.md)
- [A reload under a wide rule passed the budget](reload-passes-the-budget.md)
- [Repeated FlowSpec routes were outside the budget](repeated-routes-not-budgeted.md)
- [A replaced machine's working edge was cleared too soon](replaced-edge-cleared-too-soon.md)
- [A replaced machine that booted again blocked for good](replaced-machine-blocks-for-good.md)
- [A restart at a full FlowSpec edge took a working filter off the routers](restart-at-a-full-edge.md)
- [An enforcer's restart sent routers twice the budget](restart-doubles-the-budget.md)
- [A restart at a full edge took off a redirect, or other customers' filters](restart-misreads-a-redirect.md)
- [A retired enforcer that restarted kept its routes](retired-enforcer-kept-its-routes.md)
- [An enforcer that was retired while it was away kept its filters for good](retired-while-away.md)
- [A returning BGP session got blocks before the routes that spare](returning-session-gets-blocks-first.md)
- [One rival route in GoBGP ended the whole rule](rival-route-ends-a-rule.md)
- [A row that was carved out of a cover had no filter for up to 2 s](row-carved-out-of-a-cover.md)
- [An enforcer that restarted on a stale bundle cleared its edge](stale-bundle-clears-the-edge.md)
- [A simulated edge that was killed came back without its newest filter](killed-simulated-edge-listed-an-old-set.md)
- [A stopped enforcer came back with an old set](stopped-enforcer-has-an-old-set.md)
- [A wide rule that did not fit displaced installed filters](waiting-rule-displaces-filters.md)
- [A wide diversion took its customer's inner row that had not opted in](wide-diversion-takes-an-inner-row.md)
- [A withdrawn rule went on dropping, and was listed nowhere](withdrawn-rule-still-drops.md)
- [A redirect that GoBGP did not advertise took another route's place](withheld-redirect-takes-a-place.md)
- [A working edge was cleared for one that carried nothing](working-edge-cleared.md)
- [A burst lends its proof to a later doubt](burst-lends-its-proof.md)
- [A flood in long flows never steps up](long-flows-never-step-up.md)
- [Doubt about usual traffic holds back a step](doubted-service-holds-back-a-step.md)
- [A clock step, a backlog, impossible records or chance blackholed a filtered host](doubt-raised-a-step.md)
- [An order's community was on no route, or on another's](community-on-the-wrong-routes.md)
- [Neighbours' innocent bursts gave one flood a cover](innocent-bursts-gave-a-cover.md)
- [Merged TCP segments passed an installed filter, and then ended its rule](merged-segments-passed-a-filter.md)
- [Another customer's new row took a cover off a flooded address](new-row-took-a-cover-off-its-customer.md)
- [An edge on an old disk replaced the routers' filters](old-disk-replaced-the-routers-filters.md)
- [A paced edge denied a filter that it had](paced-edge-denied-its-filter.md)
- [At a paced edge, a flood waited for orders and communities](paced-edge-held-floods-back.md)
- [Among many edges, a stray filter outstayed its ten seconds by minutes](stray-filters-waited-for-turns.md)
- [A withdrawn blackhole stayed on the routers, unsaid](withdrawn-blackhole-stayed-unsaid.md)

## Hooks

[Hooks](../hooks.md) has the design.

- [A new leader paged before its edges had reported](new-leader-paged-before-its-edges-reported.md)
- [An open page keeps the former customer](page-keeps-the-former-customer.md)
- [A webhook that answered with `Connection: close` got a reset](answered-webhook-gets-a-reset.md)
- [A FastNetMon script had the wrong bans under a cover](bans-under-covers.md)
- [`fastnetmon-cidr` missed a `ban`](cidr-script-misses-a-ban.md)
- [A cover unbanned hosts in mid-flood](cover-unbans-hosts.md)
- [A new leader forgot a hook's setbacks](failover-forgot-a-hooks-setbacks.md)
- [A script's first rule could get an `unban` and no `ban`](first-rule-gets-only-an-unban.md)
- [A flood on a rule that an operator had kept paged nobody](flood-on-a-kept-rule-paged-nobody.md)
- [A flood that no edge filtered paged nobody](flood-that-no-edge-filtered-paged-nobody.md)
- [A hook that fell far behind was left out of step](hook-far-behind.md)
- [A hook's event named the former owner's incident](hook-named-the-former-owners-incident.md)
- [A former leader's late message reopened an incident](late-message-reopens-an-incident.md)
- [A new hook was called for old attacks](new-hook-hears-old-attacks.md)
- [The pager said "Blocked" while nothing was dropped](pager-says-blocked.md)
- [A paused leader reopened a resolved incident](paused-leader-reopens-an-incident.md)
- [A script of 0.8 s banned the fortieth victim after 32 s](quick-script-bans-late.md)
- [A hook that was put back replayed every attack in between](restored-hook-replays.md)
- [A `Retry-After` date was ignored](retry-after-date.md)
- [`Retry-After` was ignored](retry-after-ignored.md)
- [A second blackhole paged only as a filter](second-blackhole-paged-as-a-filter.md)
- [`status` found no problem while no page could be delivered](status-hides-a-failing-hook.md)
- [A former leader's unban lifted a later rule's ban](stray-unban-outlives-its-record.md)
- [A webhook's attempt that had timed out arrived after the rule's end](timed-out-call-arrived-after-the-end.md)
- [Two changes of leader during one slow `ban` left the host banned](two-failovers-left-a-ban.md)
- [After a leader's restart, a FastNetMon `unban` overtook its `ban`](unban-overtakes-ban.md)
- [`status` did not name a host that its script could not ban](unbanned-host-was-not-named.md)
- [A critical page waited behind minor ones](critical-page-waited.md)
- [An order for one port made a script ban a whole host](order-for-one-port-banned-a-host.md)
- [Syslog lost messages in five ways](syslog-lost-messages.md)

## Windows, minutes and history

[A minute's marks](../minutes-marks.md) and [the shelf](../shelf.md) have the design.

- [A retired collector took its unsaved counts with it](retired-collector-takes-its-unsaved-counts.md)
- [A carved row's history had its neighbours' traffic](carved-rows-history-had-its-neighbours-traffic.md)
- [Clocks that ran ahead saved later minutes as empty](clocks-ahead-save-empty-minutes.md)
- [Clocks that were set back made the newest second a 503](clocks-set-back-blank-the-dashboard.md)
- [A plan that was committed late took `complete` back](complete-taken-back-by-a-late-commit.md)
- [Windows and minutes were complete under a plan that had been replaced](complete-under-a-replaced-plan.md)
- [Minutes without a long-silent router claimed every exporter](complete-without-a-gone-router.md)
- [Doubt about true time made the neighbouring windows partial](doubt-about-time-marks-its-neighbours.md)
- [Unrelated edits turned a customer's saved zeros into gaps](edits-turn-zeros-into-gaps.md)
- [A failed disk and a quick restart left a minute unsaved](failed-disk-is-not-absent.md)
- [The time before a row existed was a complete zero](history-before-a-row-was-zero.md)
- [A network's history was zero before its row was split](history-of-a-split-row-is-zero.md)
- [History that spans an outage is refused while one replica stays away](history-refused-after-an-outage.md)
- [Late data did not mark a minute superseded](late-record-marks-nothing.md)
- [A stopped collector's resend superseded a whole minute](resend-supersedes-a-whole-minute.md)
- [A minute was a 503 while it was being saved](minute-503-while-being-saved.md)
- [A minute that one shard lost dropped out of every history](minute-that-one-shard-lost.md)
- [A minute was not saved while one replica was dead and another had restarted](minute-unsaved-with-a-majority.md)
- [Clocks that ran ahead cost minutes their traffic](minutes-saved-before-their-time.md)
- [A minute under a replaced plan stayed complete if its replicas had restarted](outdated-minute-after-a-restart.md)
- [`within` a part of a subnet broke the bound](part-of-a-subnet-broke-the-bound.md)
- [A row's peak was too high after it was spread over shards](peak-too-high-after-a-move.md)
- [`/peaks` answered from minutes that were not saved](peaks-of-an-unsaved-minute.md)
- [A spread row's peak was too high if its pieces peaked in different seconds](pieces-peak-in-different-seconds.md)
- [The present second's window named nobody when a collector failed while its routers were silent](present-window-names-nobody.md)
- [A refill changed an hour's peaks](refill-changes-peaks.md)
- [A refill takes a minute's `superseded` back](refill-takes-superseded-back.md)
- [A replica was ready before it had its minutes](replica-ready-before-it-has-its-minutes.md)
- [In a minute with a reload, a narrow row got its neighbour's traffic](row-got-its-neighbours-traffic.md)
- [A saved minute was read under another plan](saved-minute-read-under-another-plan.md)
- [The seconds before a row existed were complete zeros](seconds-before-a-row-were-zeros.md)
- [Series and peaks left out saved minutes](series-and-peaks-leave-out-saved-minutes.md)
- [A window was open again at a replica that had restarted](settled-window-opens-again.md)
- [Slow disks stopped minutes being saved](slow-disks-stop-saves.md)
- [One stalling replica stopped partial minutes being saved](stalling-replica-stops-saves.md)
- [Partial windows were refused after two machines had restarted](partial-windows-refused-after-two-machines.md)
- [A step back into a saved minute left a complete zero](step-back-into-a-saved-minute.md)
- [A superseded minute was exported as complete](superseded-minute-exported-as-complete.md)
- [A short list of protocols was below the truth](top-protocols-too-low.md)
- [Minutes that waited to be saved were lost in a restart](waiting-minutes-lost-in-a-restart.md)
- [A window that was taken back could be copied again from a sibling](window-taken-back-is-copied-again.md)
- [An orderly restart of every node lost up to two minutes](restart-of-every-node-lost-minutes.md)
- [Clocks that ran ahead for seconds emptied minutes](short-clock-step-emptied-minutes.md)
- [A restarted collector forgot a silent line card](restart-forgot-a-silent-card.md)
- [A router that had left a dead collector was awaited there](moved-router-awaited-after-a-restart.md)
- [A stopped collector's spool saved low minutes](spool-saves-low-minutes.md)
- [A restore that was started again lost the newer attack records](second-try-of-a-restore-lost-records.md)
- [A restarted collector let its spool go too soon](spool-let-go-too-soon.md)
- [A drain trusted a collector that got only some of an export](drain-trusted-a-thin-copy.md)
- [A restored shard hid the other shards' minutes](restored-shard-hid-minutes.md)
- [An orderly stop lost the last seconds of open attacks' curves](stop-lost-the-end-of-curves.md)
- [A rule's installation was shown before its commit](installation-shown-before-its-commit.md)
- [A restart could drop a hook that another folder had added](start-dropped-a-hook.md)
- [A list that only split a prefix ended an operator's rule](split-list-ended-a-rule.md)
- [Retiring a collector left its router unheard](retirement-left-a-router-unheard.md)
- [A machine that reboots beside a drained one does not rejoin (open)](reboot-beside-a-missing-machine.md)
- [A controller's pledge stopped commits when its holder died](pledge-stopped-commits.md)
- [A window is refused after an orderly restart of every node](window-refused-after-an-orderly-restart.md)
- [A shard that had been cut off saved its minutes empty](cut-off-shard-saved-empty-minutes.md)
- [A restarted collector's older counts came after their minute was saved](earlier-lifes-counts-came-too-late.md)
- [After a shard's long outage, a minute was saved under a later owner](minute-saved-under-the-next-owner.md)
- [A paused replica stopped the replay of a minute](paused-replica-stopped-the-replay.md)
- [A minute with every record was saved partial, and marked superseded](whole-minute-partial-and-superseded.md)
- [Windows were complete where the export showed a doubt](windows-hid-a-doubt-that-showed.md)
- [A shard that heard no controller saved a minute under the former owner](cut-off-shard-saved-a-former-owners-minute.md)

## Damaged and full disks

[Stored files](../stored-files.md) has the design.

- [One bad page on each replica lost minutes that had sound copies](bad-pages-lose-the-archive.md)
- [Bad pages on two controllers could lose every attack record](bad-pages-lost-all-attack-records.md)
- [A damaged `cluster` file kept a controller from starting](damaged-claim-stopped-a-controller.md)
- [A damaged page ended a node at its first start](damaged-page-ends-the-node.md)
- [A bit that flipped in a running controller's log moved a rule to another customer](flipped-bit-in-a-running-log.md)
- [One flipped bit raised an attack's peak on every controller](flipped-bit-in-an-attack-record.md)
- [A flipped bit in an index key turned history into zeros](flipped-index-key-gives-zeros.md)
- [On a full disk, a shorter retention deleted nothing](full-disk-never-deletes.md)
- [Full disks hid saved minutes](full-disks-hide-saved-minutes.md)
- [A hung disk stopped a node from taking plans](hung-disk-stops-plans.md)
- [One bad value made a controller give up all its attack records](one-bad-value-lost-all-attack-records.md)
- [A replica on a new disk took over ten seconds to be ready](pledge-to-a-dead-life.md)
- [Replacing disks in turn lost seconds of attack records](refills-lost-a-records-incomplete-seconds.md)
- [Wrong clocks deleted every attack record](wrong-clocks-delete-attack-records.md)
- [A controller with a full disk recorded no attacks, and nothing said so](full-disk-raised-no-alert-on-records.md)
- [Deleting attack records did not restart their recording](deleted-records-made-no-room.md)
- [A panic was taken for a damaged disk](panic-taken-for-damage.md)

## Restores and upgrades

[Restore](../restore.md) and [the converter](../converter.md) have the design.

- [A backup from an abandoned history split the controllers](backup-from-an-abandoned-history.md)
- [A restore that loses nothing hides a customer's own minutes](key-renewal-hides-history.md)
- [After some restores, a token still shows a namesake's traffic](namesake-still-shown-after-a-restore.md)
- [A mended customer file was not taken after an upgrade from 0.4.0](mend-not-taken-after-040.md)
- [`plan go-live` was refused after files from before a key rotation were forced](go-live-refused-after-older-keys.md)
- [After going back to 0.3.0, history read as complete zeros](going-back-shows-zeros.md)
- [Nodes ignored a restored cluster's rules and plans](nodes-ignore-a-restored-cluster.md)
- [Nothing guarded what a released version's log does when it is replayed](nothing-guarded-the-replay-of-old-logs.md)
- [One wrong clock could put an abandoned history ahead](one-wrong-clock-names-an-era.md)
- [A backup from before new keys could not be restored](restore-after-new-keys.md)
- [A restore from before a shard was added refused the history for good](restore-before-a-shard-refuses-history.md)
- [Restoring the controllers deleted saved minutes](restore-deletes-minutes.md)
- [After a restore from before a shard was added, complete windows lacked that shard](restore-halved-complete-windows.md)
- [A restore from before a shard was added hid saved minutes](restore-hides-saved-minutes.md)
- [A whole restore left hooks out of step](restore-leaves-hooks-out-of-step.md)
- [After a restore, two customers' attack records merged](restore-merges-two-attacks.md)
- [A restore used plan numbers again if the other nodes had been restarted](restore-reused-plan-numbers-after-restarts.md)
- [A restore uses the numbers of changes to notes again](restore-reuses-numbers-of-notes.md)
- [A restore revived revoked keys and tokens](restore-revives-what-was-revoked.md)
- [A restore stranded an edge that was added since the backup](restore-strands-a-newer-edge.md)
- [After a restore, minutes without a customer became that customer's complete zeros](restore-turns-gaps-into-zeros.md)
- [After two restores, a minute showed no traffic](restore-showed-a-minute-as-zero.md)
- [A restore stalled on an earlier release's attack records](restore-stalled-on-an-older-attacks-file.md)
- [A restored collector's resend superseded a whole minute](restored-collector-superseded-a-minute.md)
- [A second restore superseded good minutes](second-restore-supersedes-good-minutes.md)
- [A second folder brought back tokens that a restore had left behind](tokens-that-a-restore-left-behind.md)
- [An upgrade from 0.3.0 took filters off an edge whose budget no longer held them](upgrade-from-0.3.0-passed-the-budget.md)
- [An upgrade opened a hole in a rule in force](upgrade-opens-an-inner-row.md)
- [An upgrade withdrew working redirects from routers that had room](upgrade-takes-redirects-off.md)
- [An upgrade from 0.3.0 turned saved idle minutes into gaps](upgrade-turned-saved-zeros-into-gaps.md)
- [After a restore, one dead controller and one restart stopped all commits](witnesses-remember-a-lost-history.md)
- [After an upgrade, minutes from before a customer was added were zeros](zeros-before-the-first-plan-on-record.md)
- [A restored shard held two versions of a saved minute](two-versions-of-a-saved-minute.md)
- [A restore deleted attack records](restore-deleted-attack-records.md)
- [A new certificate authority ended every drain in silence](new-authority-ended-drains.md)
- [A shard that was added again after a restore got new names, and lost its minutes](shard-added-again-got-new-names.md)
- [Two of the manual's recipes left out a step](two-recipes-left-out-a-step.md)
- [A backup lacked what one follower had missed of an attack](backup-had-one-controllers-records.md)
- [Backups to SMB or NFS shares would fail](backups-to-shares.md)
- [With a file capability, a node aborted on Linux before 6.4](file-capability-aborted-a-node.md)
- [A collector's last delta was too long to send](last-delta-too-long.md)
- [After an upgrade, a minute was saved before its flows were in](minute-saved-before-its-flows.md)
- [One flipped bit at one replica stopped every backup](one-bad-copy-stopped-backups.md)
- [A restore put in force an edit that was never reloaded](restore-applied-a-draft.md)
- [A restore kept either a replica's minutes or the backup's](restore-chose-between-minutes.md)
- [A restore listed a customer's token as a viewer's](restore-listed-tokens-without-terms.md)
- [A restore failed on a mounted data folder](restore-moved-a-mount-point.md)
- [A restore over damaged controllers never finished](restore-waited-for-damaged-records.md)
- [Running `restore` again abandoned the backup](second-restore-forgot-the-backup.md)
- [A second start after a restore applied a draft](second-start-after-a-restore.md)
- [Windows that a replica had stored dropped later counts](stored-windows-dropped-parcels.md)
- [Stray files stopped backups, or swelled them](stray-files-in-backups.md)
- [An upgrade lost counts of routers that export twice](upgrade-changed-between-copies.md)
- [Just after an upgrade, a complete window was a 404](upgrade-denied-complete-windows.md)
- [An upgrade ended a node whose new port was taken](upgrade-ended-a-node-on-a-taken-port.md)
- [An upgrade forgot half of a flood](upgrade-forgot-half-a-flood.md)
- [An upgrade left zombies](upgrade-left-zombies.md)
- [An upgrade lost the counts of a collector that had stopped](upgrade-lost-an-absent-collectors-counts.md)

## Controllers, elections and provisional filters

[Rejoining](../rejoining.md) and [vetoes](../vetoes.md) have the design.

- [After a power cut, nodes that were added later were refused](added-node-after-a-power-cut.md)
- [A controller was ready before it had the attack records](controller-ready-before-attack-records.md)
- [A restarted controller was not ready for a minute among many alerts](controller-slow-to-be-ready-among-many-alerts.md)
- [A cut-off controller answered what it could not know](cut-off-controller-answers.md)
- [A dismissed filter came back as a rule](dismissed-filter-comes-back.md)
- [A DNS outage stopped the healthy nodes' commits and answers](dns-outage-stops-commits.md)
- [Elections fail between very distant sites](elections-between-distant-sites.md)
- [An empty controller of five waited for a dead one](fifth-controller-waits-for-a-dead-one.md)
- [A controller that was just cut off can send a filter during a pause](filter-from-a-cut-off-site-during-a-pause.md)
- [No connection could be made while the first name server was down](first-name-server-down.md)
- [A half-cut leader kept leading and committed nothing](half-cut-leader-committed-nothing.md)
- [A late controller dropped its log too soon](late-controller-dropped-its-log-too-soon.md)
- [A leader gave way though nobody could be elected](leader-gave-way-to-nobody.md)
- [A leader that heard no replica made no cover or alert, and ended no rule](leader-without-replicas.md)
- [A change whose answer was lost was reported as refused](lost-answer-called-a-refusal.md)
- [No flood was blocked while the only controller with the newest plan was down](majority-without-the-newest-plan.md)
- [A new era of terms could leave the controllers without a leader for good](new-era-stalled-the-controllers-for-good.md)
- [A restarted controller called nodes down](restarted-controller-calls-nodes-down.md)
- [A controller that died just after rejoining could not vote](short-life-loses-the-vote.md)
- [A change in doubt was committed after a later one](change-in-doubt-followed-a-later-one.md)
- [A command was made twice, and undid a colleague's](command-made-twice.md)
- [Filters lapse after the controllers and then an edge are cut off](filters-lapse-after-two-cuts.md)
- [Commits waited behind the replicas' alarms](commits-waited-for-detection.md)
- [A controller took up to 48 s to return while thousands of attacks went on](controller-returned-slowly.md)
- [An enforcer's restart lost the proof of an uncommitted filter](restarted-enforcer-lost-a-warrant.md)
- [Two controllers that returned from a power cut blocked no new flood](two-controllers-back-from-a-power-cut-blocked-nothing.md)

## Plans and the customer file

[Plans](../plans.md) and [the customer file](../customer-file.md) have the design.

- [A list lost a prefix's length, or a returning customer's limits](list-lost-a-length-or-a-customers-limits.md)
- [An outdated download passes if a spreadsheet has moved its first line](download-loses-its-base.md)
- [A customer file with a column of lengths is read as single addresses](customer-file-loses-its-lengths.md)
- [A row that was listed in pieces stayed split, or lost its limits](rows-in-pieces-lose-their-limits.md)
- [The number of an abandoned plan passed as a base](abandoned-plan-number-as-a-base.md)
- [A reload whose client had gone was made later](abandoned-reload.md)
- [A change that left the plan alone was lost](change-with-no-revision.md)
- [A collector that reached one replica and no controller missed reloads](collector-with-one-replica.md)
- [Rows of the customer file were dropped in silence](customers-dropped-in-silence.md)
- [A collector that heard no controller hid floods on new customers](cut-off-collector-misses-a-plan.md)
- [A faulty customer file kept a controller from starting](faulty-file-stops-a-controller.md)
- [A row that began with `#N/A` was dropped as a comment](formula-error-taken-for-a-comment.md)
- [`go-live` skipped its guard in a stale folder](go-live-in-a-stale-folder.md)
- [A limit was read a thousand times too low](limit-read-a-thousand-times-low.md)
- [`1500,000` was read as 1,500](lone-separator-after-four-digits.md)
- [A collector that had missed a plan got a trusted source's traffic blocked](missed-plan-blocks-a-trusted-source.md)
- [A move back to a repaired machine was refused as an older copy](move-back-taken-for-an-older-copy.md)
- [An older copy passed when one pull had brought two changes](older-copy-between-two-pulled-changes.md)
- [An older copy of a file undid a change](older-copy-borrows-a-base.md)
- [An older copy passed once a value had been put back](older-copy-passes-after-a-value-returns.md)
- [An open quote hid a faulty row](open-quote-hides-a-faulty-row.md)
- [An edit that took nothing back was refused as an older copy](plain-edit-taken-for-an-older-copy.md)
- [A plan was dated by a wrong clock](plan-dated-by-a-wrong-clock.md)
- [Files with no base undid each other](post-with-no-base.md)
- [`reload` ignored the plan that a downloaded file names](reload-ignores-a-downloads-base.md)
- [A reload did not take effect at one second](reload-not-at-one-second.md)
- [A reload undid a change that overlapped it](reload-races-a-pull.md)
- [A reload that took effect said that nothing had changed](reload-said-nothing-changed.md)
- [A retirement was refused as an older copy](retire-taken-for-an-older-copy.md)
- [A site that had missed a reload got innocent traffic blocked when it returned](returning-site-blocked-by-an-old-plan.md)
- [Rewriting a file lost its mode, its link and its notes](rewritten-file-loses-mode-and-notes.md)
- [Under the package's unit, a second edit was ignored](second-edit-under-the-unit.md)
- [A stale bundle replaced the plan at a restart](stale-bundle-borrows-a-base.md)
- [A file from the dashboard undid a later change](upload-undoes-a-change.md)
- [`sync` took a failed query for one address family as an answer](sync-takes-an-empty-family.md)
- [A name in two spellings was two customers](name-in-two-spellings.md)
- [`sync --keep-others` left the former owner's blackhole on the new owner's address](keep-others-keeps-inner-rows.md)
- [`sync` lost a customer's limits on a prefix that came back by way of another](sync-forgets-a-former-row.md)
- [A prefix that was split over two syncs lost its limits](sync-split-in-two-steps.md)
- [A comment that `sync` wrote was refused, or came back to life](sync-refuses-its-own-comment.md)
- [`sync` passed over lines of its list, and took their prefixes away](sync-skips-lines.md)
- [Two NetBox tenants with one name became one customer](two-tenants-of-one-name.md)
- [An edit that had been taken back returned when the controllers restarted](undone-edit-returns-at-a-restart.md)
- [Files that `reload` had refused became the plan at a restart](refused-files-apply-at-a-restart.md)
- [A spreadsheet's spelling hid an older copy of the customer file](spreadsheet-hides-an-older-copy.md)
- [`customer set` acknowledged an emptied cell and ignored it](emptied-cell-is-ignored.md)
- [A sync that was overtaken never started again](overtaken-sync-never-started-again.md)
- [A note made `sync` drop a limit](a-note-made-sync-drop-a-limit.md)
- [`customer remove` of one row removed the customer's total](removed-row-took-the-total.md)
- [Removing a row in the dashboard removed the customer's total](dashboard-removed-the-total.md)
- [The dashboard's sync removed customers that it was told to keep](dashboard-sync-ignored-keep.md)
- [An unquoted comma still cut a limit in two](unquoted-comma-cut-a-limit.md)
- [An older copy passed when it had half of the latest change](older-copy-passed-on-a-tie.md)
- [A changed total ignored the long flows that spanned the change](changed-total-ignored-long-flows.md)
- [An older copy undid a large sync](older-copy-passed-after-a-large-sync.md)
- [A `hold` of `1,800` was refused](hold-refused-as-a-spreadsheet-writes-it.md)
- [A spreadsheet's list was misread and not refused](spreadsheets-list-misread.md)
- [One short list split a row for good](short-list-split-a-row-for-good.md)
- [Rows lost their limits when part of the row around them changed hands](part-of-a-row-lost-inner-limits.md)
- [`sync` brought back a row that an operator had removed](sync-revived-a-removed-row.md)
- [A repeated request got an answer that was never true](repeat-got-an-answer-that-was-never-true.md)
- [An edit that a start passed over was not reported](passed-over-edit-was-not-reported.md)
- [A second download undid the first](second-download-undid-the-first.md)
- [A list with both `Tenant` and `Customer` renamed every customer](tenant-beside-customer.md)
- [A row came back from its comment under other columns](comment-outlived-its-column.md)
- [An unquoted comma in a list gave prefixes to the wrong customer](list-had-a-cell-too-many.md)
- [A prefix that flapped in a list lost its filter](sync-ended-a-rule.md)
- [A large reload held up commits, and failed although it took effect](large-reload-held-up-commits.md)
- [One token's changes folded everybody's audit entries of single rows](audit-entries-of-rows-were-folded-early.md)
- [An admin's blackhole passed to a customer that had not opted in](blackhole-passed-to-the-next-owner.md)
- [While rows changed, no node could be added, retired or replaced](changing-rows-forbade-changing-nodes.md)
- [A `community` in a prefix's row was ignored with no word](community-in-a-prefixs-row-was-ignored.md)
- [Raising one limit of a host took its other limits away](hosts-own-row-lost-its-other-limits.md)
- [An order for a link took the wrong rows, or more when it was repeated](link-order-took-the-wrong-rows.md)
- [A lost dynamic or disabled session removed its rows](lost-dynamic-session-removed-rows.md)
- [A new customer's addresses had no filter for six seconds](new-row-lifted-a-filter-early.md)
- [One customer's cell stopped the BGP sync](one-cell-stopped-the-bgp-sync.md)
- [An outage of every session counted against a missing row](outage-counted-against-a-missing-row.md)
- [The carrier's own prefixes matched no `origin_as`](own-prefixes-matched-no-origin.md)
- [A limit that had been raised still blocked](raised-limit-ignored-after-an-outage.md)
- [One refused change of owner held up every new prefix](refused-takeover-held-up-new-prefixes.md)
- [A removed row doubled a preview's peak](removed-row-doubled-a-previews-peak.md)
- [Removing an idle row threw away every customer's counts](removed-row-emptied-other-rows.md)
- [A collector that was retired during a shard's outage took its counts along](retirement-in-an-outage-lost-counts.md)
- [A retirement trusted a collector that the same reload moved](retirement-trusted-a-replaced-collector.md)
- [Splitting a row ended an operator's rule unsaid](split-row-ended-an-order-unsaid.md)

## Keys, tokens and bundles

[Revocation](../revocation.md) has the design.

- [A renewal that failed once revoked nothing](failed-renewal-revoked-nothing.md)
- [An alert stayed with its target's former owner](alert-stays-with-the-former-owner.md)
- [A token's holder could push entries out of the audit log](audit-entries-pushed-out.md)
- [A folder wrote bundles whose certificates named another host](bundles-with-another-hosts-certificate.md)
- [Bundles held revoked keys, bad files and others' secrets](bundles-with-wrong-contents.md)
- [The command line trusted a replaced key](command-line-trusts-a-replaced-key.md)
- [A former node's name could not be given out again](former-name-cannot-be-added-again.md)
- [A rolled-back controller with no leader took a renewed token](lone-controller-takes-a-renewed-token.md)
- [Customers could read the carrier's metrics](metrics-open-to-customers.md)
- [With a named token, a stale folder shipped revoked tokens](named-token-ships-revoked-tokens.md)
- [A nested customer's address was shown as the outer customer's](nested-address-shown-as-own.md)
- [A new cluster took a breached cluster's tokens](new-cluster-on-old-data.md)
- [A new owner saw the former owner's flood](new-owner-sees-the-former-flood.md)
- [An old copy of a machine showed present secrets to a renewed token](old-machine-shows-the-present.md)
- [One customer could use up every live feed](one-customer-takes-every-feed.md)
- [One revocation was committed without end](one-revocation-committed-for-ever.md)
- [A stale folder wrote bundles because its token was refused](refused-token-taken-for-silence.md)
- [A renewed token kept its stream, and worked at enforcers](renewed-token-keeps-its-stream.md)
- [A renewed token made a new admin](renewed-token-makes-an-admin.md)
- [The old admin token outlived its renewal](renewed-token-not-taken.md)
- [A report gave the label of another customer's port](report-names-anothers-port.md)
- [A node that 0.4.0 had retired could come back](retired-under-an-earlier-version.md)
- [Two customers with one name saw each other's data](reused-name-shows-anothers-data.md)
- [Revocations were lost with every controller's disk](revocations-lost-with-every-controller.md)
- [A rotation of keys revoked nothing](rotation-revokes-nothing.md)
- [A reload that revoked every controller's key sometimes ended in doubt](rotation-through-a-follower.md)
- [A second folder revived a renewed token](second-folder-revives-a-token.md)
- [A stale folder's bundles cleared an edge and shipped revoked keys](stale-folder-writes-bundles.md)
- [Two machines had one name](two-machines-with-one-name.md)
- [A scraper with a named token got no metrics while there was no leader](named-scraper-with-no-leader.md)
- [Hooks gave a flood to its target's next owner](hooks-gave-a-flood-to-the-next-owner.md)
- [A customer joined the incident of whoever had its name](namesake-joined-an-incident.md)
- [After a restore, a token showed a namesake's attacks](restore-shows-a-namesakes-attack.md)
- [`attacks show` failed with a customer's token](attack-unreadable-with-a-customers-token.md)
- [A customer's history of a network lacked its own inner rows](customers-history-lacked-its-inner-rows.md)
- [Customers saw how many edges there are, and how many were down](customers-saw-the-counts-of-edges.md)
- [A local proxy served every customer's traffic with no token](proxy-showed-every-customer.md)
- [A warning showed a customer the former owner's traffic](warning-showed-the-former-owner.md)

## Overload

- [Behind odd routers, one look took seconds](one-look-took-seconds.md)
- [Short floods waited for a frozen site (not reproduced)](short-floods-waited-for-a-frozen-site.md)
- [Innocent hosts near a low limit delayed every block by 10 s](busy-hosts-delayed-every-block.md)
- [A third of the rows had no judge](rows-with-no-judge.md)
- [A busy replica never repeated an unanswered proof](repeats-starved.md)
- [A flood of 20 times its limit was reported at 1.2 times](a-waiting-floods-size-froze.md)
- [Past 131,072 watches, every record became a sum](everything-was-watched.md)
[Storms](../storms.md) and [replicas under load](../replicas-under-load.md) have the design.

- [An alarm outgrew its bound, and the test looked away](alarm-outgrew-its-bound.md)
- [Counting took the time that starved replicas needed for floods](counting-starved-detection.md)
- [Idle connections could keep operators and peers out](idle-connections.md)
- [A busy shard forgot the first half of a burst](late-half-of-a-burst.md)
- [Replicas that were starved of processor time looked healthy](replica-behind-looked-healthy.md)
- [Three starved replicas missed the same bursts](starved-replicas-shared-a-blind-spot.md)
- [A storm on one row kept another row's flood from being judged](storm-held-up-another-row.md)
- [A carpet on a row with many inner rows stalled every controller](inner-rows-stall-the-controllers.md)
- [A long never-block list stalled every controller in a storm](never-block-list-stalls-a-storm.md)
- [One carpet stalled all three rationed replicas](one-carpet-stalls-three-rationed-replicas.md)
- [A move between shards was said to delay a weak flood](move-said-to-delay-a-weak-flood.md)
- [One order with thousands of matches froze every controller, and a link's dry run stalled the collectors](order-with-many-matches-froze-the-controllers.md)
- [Replicas with too much load blocked nearly every flood late](overloaded-replicas-blocked-late.md)
- [A collector's short pause hid the floods in its socket](paused-collector-forgot-floods.md)
- [Readers could take a controller past its memory, and a long customer file could never be listed](readers-filled-a-controller.md)
- [Readers of an edge held up its blocks](readers-held-up-an-edge.md)

## Screens, commands and advice

[Screens](../screens.md) and [preview](../preview.md) have the design.

- [An address was shown with its prefix's usage](address-had-its-prefixs-usage.md)
- [Small faults of the commands](small-faults-of-the-commands.md)
- [The dashboard said that built-in limits drop a flood](dashboard-said-built-in-limits-drop.md)
- [Dialogs, labels and searches said false things](dialogs-said-false-things.md)
- [`explain` denied a filter that an edge kept while its widening waited](explain-denied-a-working-filter.md)
- [`explain` listed another customer's rule that spares the address](explain-listed-a-rule-that-spares-the-address.md)
- [`explain` said "blocked" while no edge had the rule](explain-said-blocked-with-no-edge.md)
- [`export` hid upper bounds, and took in minutes before its range](export-hid-bounds-and-took-earlier-minutes.md)
- [A customer's host was shown with its other owner's traffic](host-shown-with-other-owners-traffic.md)
- [The live page showed 0 pps behind late routers](live-page-showed-zero.md)
- [Long charts dropped spikes](long-charts-dropped-spikes.md)
- [The page's clock ran ahead of the controller's](page-clock-ran-ahead.md)
- [`preview` tried no limit by protocol, and did not name carved rows](preview-blind-spots.md)
- [`preview` disagreed with detection](preview-differs-from-detection.md)
- [`preview` said that nothing would be blocked when something would](preview-missed-blocks.md)
- [A sixth dashboard window hung](sixth-window-hung.md)
- [Two sets of documented steps led nowhere](steps-that-led-nowhere.md)
- [What `suggest` and `preview` cannot see in saved traffic](suggest-and-preview-cannot-see.md)
- [`suggest` learned trusted traffic, and its limits let a flood through](suggest-learned-trusted-traffic.md)
- [After a restore, `suggest` learned a blocked flood](suggest-learns-a-flood-after-a-restore.md)
- [A time of day was read as an age](time-of-day-read-as-an-age.md)
- [`top` showed an open, empty second behind late export](top-showed-an-open-second.md)
- [A block undid a withdrawal, or lost an order](block-undid-a-withdrawal.md)
- [A drain hid half of a router's traffic](drain-hid-half-a-router.md)
- [`suggest` learned from floods that had no record](suggest-learned-unrecorded-floods.md)
- [`suggest` learned a flood once its victim had a row of its own](suggest-learned-a-carved-rows-flood.md)
- [`suggest` learned a flood while its victim's row was away](suggest-learned-while-a-row-was-away.md)
- [`suggest` took time in which it could not see a row for idle time](suggest-took-unseen-for-idle.md)
- [A later order erased a drop](later-order-erased-a-drop.md)
- [A drain trusted a collector that could not read the router](drain-trusted-a-collector-that-could-not-read.md)
- [An automatic rule's listed revision guarded nothing](listed-revision-guarded-nothing.md)
- [A drain overlooked a missing template](drain-overlooked-a-missing-template.md)
- [A drain overlooked a router that had just been split](drain-overlooked-a-young-split.md)
- [An idle router forbade every drain](idle-router-forbade-every-drain.md)
- [A full link had no warning, or a late one](full-link-had-no-warning.md)
- [Screens and messages that misled](screens-that-misled.md)
- [`warn_at` missed a total of several rows](total-never-warned.md)

## Others

- [A machine's drain follows its nodes to the machine that replaces it](drain-follows-its-nodes.md)
- [A drain and a retirement can each rely on the other's collector](drain-beside-a-retirement.md)
- [A steady cache's short flood was missed](cache-caution-misses-a-burst.md)
- [The age of a span overflowed](age-of-a-span-overflows.md)
- [A restarted controller waits long for attack records](restarted-controller-waits-for-records.md)
- [Undisturbed windows are partial for a handover](undisturbed-windows-partial-for-a-handover.md)
- [A rule takes another protocol after nearly every node restarts](rule-after-a-restart-takes-another-protocol.md)
- [Rules end late under faults](rules-end-late-in-new-seeds.md)
- [A row that is carved out of a cover leaves a gap](carved-cover-leaves-a-gap.md)
- [A test of hooks waited in vain for an incident's end](hooks-test-withdrew-in-mid-flood.md)
- [A watch on all of IPv6 overflowed a shift](whole-ipv6-watch-overflowed.md)
- [Known issues of commits and access that are limits](limits-of-commits-and-access.md)
- [Five known issues of edges and hooks that are limits, and not bugs](limits-of-edges-and-hooks.md)
- [Four known issues that are limits of the design](limits-of-history-and-time.md)
- [A test's client lost a connection](test-client-reused-a-closed-connection.md)
- [Two leads that were confirmed and are still open](two-leads-behind-real-probes.md)
- [A preview misjudged a customer's total](preview-misjudged-totals.md)
- [A volume left out parts of a flood, and was given as exact](volume-left-out-parts-of-a-flood.md)
- [Attacks were in the wrong period's or the wrong customer's report](attacks-in-the-wrong-report.md)
- [Traffic that was not counted read as none, and a bound as exact](uncounted-traffic-read-as-zero.md)
- [Shares of a flood were false, or had no margin](false-shares-of-a-flood.md)
- [The screens' smaller faults](smaller-faults-of-the-screens.md)
- [Rounding raised a description's rate, and a load named the wrong limit](rounding-raised-a-description.md)
- [An alert emptied earlier seconds of its target's rule's curve](alert-emptied-a-rules-earlier-seconds.md)
- [Under frequent faults, few records had upper ends](few-records-had-upper-ends.md)
- [A description said that steady routers may be missing](steady-routers-were-said-to-be-missing.md)
- [After an outbound alert, a flood that was not blocked paged nobody](outbound-page-hid-an-unblocked-flood.md)
- [A report named the usual traffic as a flood's vector](usual-traffic-was-the-vector.md)
- [A match that missed a flood still took it for its record](finer-match-took-a-passing-flood.md)
- [A late end kept its request's date for hooks, and when no edge was heard](late-end-with-no-edge-heard.md)
- [A flood that returned to a kept rule had no time to block](returned-flood-had-no-time-to-block.md)
- [A soak found a customer's attacks in two incidents](soak-took-namesakes-for-one-customer.md)
- [The load script's checker misjudged long runs](long-runs-were-misjudged.md)
- [Pages and the audit log said false things of rules and tokens](false-words-on-rules-and-tokens.md)
- [A withdrawal that commits late cuts its record short](late-withdrawal-cuts-the-record.md)
- [An alarm's time overflowed a subtraction](alarm-time-overflowed.md)
- [The test run filled its disk](ci-filled-the-disk.md)
- [A handover put off the end of every order](handover-put-off-every-order.md)
- [An edge's restart made two vectors look like pulses](restarted-edge-looked-like-a-pulses-end.md)
- [A SYN flood's matches gave way to the whole signature behind a probe](syn-matches-leaked-behind-a-probe.md)
- [Changes of rows under a wide rule were late or failed](changes-under-a-wide-rule-were-late.md)
- [A collector that was back before its router ended a rule in mid-flood](returning-collector-ended-a-rule.md)
- [Restarting the replicas in turn forgot half of a flood](restarted-replicas-forgot-half-a-flood.md)
