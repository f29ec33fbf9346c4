# The final check of 0.6.0: the manual, the scripts and real exporters

This check was independent and model-run. The tester wrote three of the mends below, and none of the rest of the product.
The last runs used a release build of 53d73813. They shared 32 cores with other checks at a load of up to 190, and had a higher priority.

## The last runs

| what was run | result |
| --- | --- |
| `regressions/manual` | Five scripts were right and one was wrong. After its rig was mended, all six were right. |
| The other 46 timed scripts | 45 were right, one of them on its second set-up. `new_router_hides_floods` was wrong, as the README says. |
| The 27 cases that 0.3.0 got wrong, with the storm of 50,000 rules | All were right. |
| The collateral of 13 pairs | It was 11.1%, which is 1.7 points over the oracle. Every goal held. |
| The 181 bug scripts in their first form | 169 were right, one was wrong and 11 were not judged. |
| The same with `--control` | 168 were right, two were wrong and 11 were not judged. |
| The project's copies of the 11 whose steps have changed | All were right, with and without `--control`. |

Backups, restores, every rotation of keys, and upgrades from 0.3.0, 0.4.0 and 0.5.0 lost nothing, and nftables, GoBGP and BIRD kept their filters throughout. Of about 4,100 codes, fields,
options and metrics that 0.5.0 gave a program, none has gone without an upgrade step. The rig did notice a flushed ruleset, a killed GoBGP and wiped disks, which were tried on purpose.
Its one wrong run had taken a snapshot while a new rule was `pending`, and called its installation a loss. Snapshots now wait for that, and another reader checked the change.

| scripts that were not right | why |
| --- | --- |
| Nine that restore a cluster, of which `restore_after_key_rotation` is the wrong one. Two of them need no restore with `--control`. | They follow the old steps, which must fail. The copies add `floodwall restore`. |
| `stale_bundle_replaces_plan` | A renewal now refuses its stale folder. |
| `alerts_that_end_together_have_no_record` | Each host has one record with only an end, which may be a long flow and so proves nothing. The changelog says so, and the copy gives a start. |
| `gobgp4_sends_the_block_before_what_it_spares` | GoBGP 4 could not be had, so it has no copy. No route spares a destination any more. |
| `cut_row_blocks_innocent_protocol --control` | Its router was held up. It was right on a second run. |
| `healthy_without_its_minutes --control` | **It was wrong.** A replica had not refilled in 15 s, and the shard refused a saved minute for want of processor time. It was right on a second run. |
| `slow_refill_loses_saved_minutes --control` | **It was not judged in either of two runs,** for the same refusal. |

Those refusals were a fault of the product. After that script's 120 steps of the clocks, three of three clusters refused history for about 40 s. It was mended in f103ef75.
On a build with that mend, three of three answered at once, and the table's last three scripts were right. **`manual/back_up_and_restore` was wrong again,** since
a rule's `installed_at` was 10 s later after the restore. Its backup had been taken within a second of that installation, which the API shows before it is committed. The script now waits for the attack's record to have it,
and all six of the manual's scripts were then right on that build. Nothing else was repeated on it.

## Real exporters

The [method](three-real-exporters.md) is as before. **No innocent host was blocked, no filter hit a service, and every match hit its flood.** Before the stops, every complete window was true and all 17 floods at twice the limit were blocked.

| exporter | 1 in | bursts missed, of 3 before the stops | floods missed, of 18 among the stops |
| --- | --- | --- | --- |
| softflowd v9 and IPFIX; pmacct v9 and IPFIX | 1 | 0 | 0 |
| pmacct v9 | 10 | 1 | 1 |
| pmacct sFlow | 1 | 3 | 4 |
| pmacct sFlow | 10 | 1 | 3 |
| Open vSwitch sFlow | 10 | 0 | 5 |
| Open vSwitch NetFlow and IPFIX | 1 | 0 | 1 |
| Open vSwitch IPFIX with its cache | 10 | 2 | 3 |

None of those was owed a block. The bursts had 135 samples or fewer, or a second of slack. The floods had lost over a fifth of their packets in a stop, or met an sFlow agent's stop or the [doubt](unknown-queues.md) after it.
Packets that a stopped NetFlow or IPFIX exporter loses still show nowhere, so its windows are complete without them. A first run of pmacct's v9 at 1 in 10 was void, since the sender was 107 ms late.

## The rehearsal

It used builds from 918d83d2 on, at loads of up to 500, and found these.

| find | outcome |
| --- | --- |
| About 100 of 20,000 floods got neither a filter nor an alert, in `many_victims`. | [Mended](flow-clocks.md) by the tester. |
| Host floods behind pmacct's sFlow got their /24 blocked. | [Mended](choosing-a-rule.md#slack-of-over-a-second) by the tester. |
| Ended FlowSpec drops stayed for 2.65 s after they were no longer listed. | [Mended](safe-routes.md#the-pace-of-cuts) by the tester. |
| An sFlow agent that was held up in the middle of a turn got 0.7 times a limit blocked. | [Mended](unknown-queues.md). |
| Steady softflowd and pmacct had 7 of 9 bursts missed, which 0.5.0 blocked on the same bytes. | Mended in 7d047525. |
| Open vSwitch's sFlow had floods missed for 7 s after a stop of 3 s. | [Mended](unknown-queues.md), down to the stop's own length. |
| A pmacct that sent v9 exactly once a second was counted 0.68 s late, and that took two minutes to shrink. | It stays. Its health stated 1.1 to 1.7 s. |

Without priority, the bug scripts gave 147 right, 9 wrong and 25 not judged, and with `--control` 137, 14 and 30. Their routers were held up for as long as 21 s. With priority, all of those were right but for the twelve above
and `slow_refill_loses_saved_minutes`, whose refills took over its 90 s. Only the false block of the held agent was traced, so the other wrong runs are put down to the machine without proof.

## Not run

GoBGP 4, the Debian package, separate machines, several shards and hooks were not part of the manual's runs.
