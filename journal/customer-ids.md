# Customers have ids

## The problem

A customer's token went by a name and by times: from when the name was its holder's, less the time that each restore had undone
([the first design](customers-tokens.md#a-name-is-not-an-identity)). A restored controller had to guess that time from its own disk, and an independent, model-run test
found three ways in which it guessed too little. Nodes on the old keys went on saving minutes after the restore began. An old disk that had run for a moment
dated itself as current. A restore under 0.6.0 noted nothing. It also guessed too much: a restore that only renewed the keys hid up to an hour.

No rule about times can be right, because the data outlives the state that knew whose it was. The data must say so itself.

## The options

| option | outcome |
| --- | --- |
| Mend each end of the forgotten time. | Each of the three cases needs its own witness, and the key renewal stays hidden. Not built. |
| Go by the plan numbers that minutes already note. | It needs no new field. But old disks can give a number out twice before anybody objects, attack records have none, and every customer would lose the undone time. Not built. |
| Stamp each minute with one random number for the history that it belongs to. | It costs 8 bytes a minute, but hides the undone time from every customer once any name was given in it. Not built. |
| Give each customer an id, and store it with its minutes and attack records. | Chosen. |

An id is a hash of the name, the plan's number and the millisecond of its date. A counter would be rewound by a restore, and a hash needs no random number in the log.
Which names a plan gives to new customers is decided as before. One thing is new: a customer that loses its last prefix keeps its id while the file has its `*` row, so a prefix that flaps
in a synced list costs no token. A change of all its prefixes in one plan still makes a new customer, since that is also how a name is reused.

A token needs no field for the id. It is revoked by the entry that gives its name out again, and by every restore, so a valid token's customer is always the name's holder.

The index of a minute has each entry's id on the entry's own page, so a month's series reads no more pages than before. A minute's name is *nobody's* if two holders share the minute, or if
some of it was counted under a plan that a restore has undone. Windows have no ids. They last two minutes, and a token sees none from before a restore.

## What earlier releases stored

Saved minutes never change, so old ones cannot get ids. The design called for ids from the name and one committed salt. But a salt needs a command, a new plan for every node, and a time before it
in which data has no id anyway. So a customer from before the upgrade has the id *inherited*, as does all old data, and those two meet by the old rule of times.

That is wrong in one case: a backup from before the upgrade, whose name had gone to another customer by the upgrade. Both are then inherited. A controller cannot tell such a backup from the
disk that it was upgraded on. So a converted state is *unconfirmed* until two replicas have shown that they saw no later change. A restore of an unconfirmed state gives all its customers
new ids, and lets them inherit only what is older than the backup. `ops/backup_from_before_the_upgrade_shows_a_namesake` holds that.

For restores under 0.6.0 and before, the converter forgets the time from the audit line before the restore to the restore.

## What went

The date of the state's last change, the empty commit that kept it fresh every hour, and the growth of the forgotten times with each restore. The live crates also lost the code that parted
0.6.0's namesakes, which is now frozen in the converter.

## What failed on the way

- Ids changed a plan's bytes, and so its meaning. The converter worked that out again only where the old meaning matched the plan, which it does not for a plan from before 0.6.0, since that lacks its edges.
  `ops/upgrade_keeps_everything` found a reload refused after an upgrade from 0.3.0.
- Another customer's open incident had been found and then withheld. Once its records were left out by id, it read as "no records yet", which is a 503 and told a token that it exists. The seeded test of every route found that.

## What remains

A restore that was made under 0.7.0 keeps that release's guess of the forgotten time, since its minutes have no ids. The record of holders keeps one entry for each name that was ever given out.
A table of half a million rows should drop those of customers that left longer ago than minutes are kept, and hand nodes the ids' differences with the rows'.
