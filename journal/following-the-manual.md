# Following the manual through restores, new keys and upgrades

This is one black-box run of the pages on backups, keys and upgrades, by their steps. The program was a build of 0.6.0 from before
automatic matches. The machine was heavily loaded, so answers were judged and deadlines were not.
`regressions/manual` now repeats most of it by script, with matches, and [the final check](final-scripts-0.6.0.md) has those runs.

## Set-up

Each cluster had nine nodes from an inventory of three addresses, in one network namespace, and ran from copied bundles over HTTPS.
One edge was nftables. The other was GoBGP with BIRD behind it, both configured from the text of docs/edges.md.

An IPFIX router sent about 6,500 records a second, with floods on hosts and on a /24. There were 13 to 19 rules: whole protocols,
signatures, rate limits, blackholes, a diversion, IPv6, and wide rules around never-block addresses and another customer's /28.
There were also an alert, a trusted source, named tokens and a JSON hook.

The record holds about 60 kinds of real packet sent through the kernel some 20 times a second, the verdict on the same packets after
every BGP update at a second peer, BIRD's trace of routes, every hook call, and each controller's list of rules. The API's minutes,
attacks, rules, plans, tokens and audit log were compared field by field before and after the steps, and minutes with what was sent.

## Promises and results

| promise | what was run | result |
| --- | --- | --- |
| The old restore fails and names the new one. | A backup beside two empty controllers, and three empty ones. | It held. The API answered 503, and no filter changed. |
| A restore brings back the backup's rules and plan. | Five with `--from`: from a kept folder and from its backup, with both choices of step 7, after a `replace`, and with all three aggregators' disks lost. Two without: with the controllers' data, and with none. | It held. Nodes were killed during three of them. |
| The edges keep their filters meanwhile. | All seven. | It held for every rule of the backup. A lasting flood whose rule was newer passed for 44 ms, and for about 0.3 s with no backup, until its new rule. |
| Nothing from before is taken for something later. | Old folder, named and edge tokens, the old authority, an enforcer on its old bundle, and later files. | All were refused. No plan number came twice, nor any id among 41 starts. |
| Saved minutes and attack records survive. | Those restores, and single nodes on empty disks and on copies from three lineages before. | All that a surviving disk held were unchanged. |
| Replaced keys and tokens are refused. | A named token, the folder's tokens, an older bundle, each machine's keys, and the authority. | It held, at the moments that the manual gives. |
| An upgrade loses nothing that was saved. | From 0.3.0, 0.4.0 and 0.5.0, with three, five and eight nodes killed within a second of their first start. | It held, with the differences below. No verdict of the kernel or of BGP changed, and BIRD always had a route for each blocked address. |
| The backup is a way back. | From this version to 0.5.0. | It held. |
| No spared address is dropped. | Throughout, with a flushed ruleset and a killed GoBGP. | None was, at either edge. Both edges were repaired. |

## What was found

1. After a restore from a backup, the attack records of the rules that it removed still said `installed`, for about 150 s. They then
   ended with no reason, and with a time 12 s before the filter went. This happened in both restores in which it was looked for.
2. Restarting every node loses the counts of the minute in progress, which is saved as partial. Replacing the authority 44 s into a minute
   lost three quarters of it. docs/failures.md said so, but docs/keys.md said that no data is lost. The three procedures now say it.
3. A column headed `divert`, which 0.3.0 ignores with a warning, took effect at the first start after the upgrade. The changelog now has a row
   for it. No edge was set up to divert, yet the hook was told that the rule was diverted, and 0.6 s later that it was not.
4. If all controllers lose their disks after a finished `restore --from`, they say to put the backup in place and restart. That is safe
   but does not work: they then ask for a new restore, which does.

These differences were seen and are not counted as faults:

- In upgraded attack records, a zero in an incomplete second became unknown, and a vector of one sample in 600 is no longer listed.
- One record's last second became unknown. Version 0.5.0 shows the same from the backup, so the conversion is not the cause.
- Three complete minutes differed from what was sent by one 25 ms batch, each beside a partial minute. The 50 ms at a boundary allow that.

## Not run

The package and systemd, separate machines, several shards, `retire`, moving an edge, FastNetMon, Slack and PagerDuty hooks, route-server
clients, VRFs and a full budget were not run. The kills were timed by the clock, so it is not known that one fell inside a conversion.
Attack records were not compared across the first restore, because the script asked for them wrongly. The later ones covered that.
