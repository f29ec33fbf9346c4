# A storm's first filters named single ports

**Found by** a model-run tester, in a storm on 30,000 hosts.

**How it showed.** Each record was a new flow of 30 samples. First filters named those flows' source ports and stopped none of the next, so thousands had to be mended through a commit.

**Cause.** A heavy flow was cut into enough portions to carry a match alone, though it had been exported only once.

**Fix.** A flow that has been exported once is one portion. That was not enough: beside a service, a range of ports was still fitted to five or six flows. So while most of the rise is in fewer than twelve such flows, the rule is coarse. It is narrowed later if the edges export their drops.

| build | first filters that left the limit, of 400 |
| --- | --- |
| 0.8.0 | 249 |
| one portion for each such flow | 19 |
| the same, with the mean sample weighted by load | 19 |
| **one portion, and no fit to under twelve** | 2 |
| the same with twenty | 2 |

Those are five sizes of flow with 40 seeds each, with and without a service. The two that remain have flows of six samples.

On an idle machine, `--preset storm` had 416 late victims with 0.8.0. With this and the other changes it had none in six runs, and the longest took 2.7 s in the four that reported it. One more run failed while its host withheld a quarter of the processor time. In two runs of trial builds, the benchmark saw most rules at too few edges. Its sweeps take a failed listing for an empty one, but that was not shown to be the cause.

**Test.** `a_flood_whose_every_record_is_a_new_flow_gets_a_first_filter_that_stops_the_next_flows` fails without it.
