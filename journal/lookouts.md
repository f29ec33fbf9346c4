# Floods that only raise alerts

## The problem

Collectors dropped every record whose destination no row owns. That hid a flood to unassigned space, and a flood from a customer's compromised host. Each needs an alert that is as well proved as a rule, and must never become one.

## Detecting

| option | against |
| --- | --- |
| Count at each collector. | A flood through several routers is split between collectors, and a router that exports twice counts twice. |
| Add rows and flags to the one detector. | An address both sends and receives, so every log and watch needs a direction. One missed test of a flag blocks a customer for what it sent. |
| **Run the same forwarder and detector again, under a derived plan.** | Each lane has its own alarms and watches. |

In the outbound lane a record's source stands as its destination, and the limit is a host's. The unlisted lane has two rows, `0.0.0.0/0` and `::/0`, with a subnet's limit, and the first shard judges it. A lane exists only while a plan sets its limit.

One lane for both looked enough, since their addresses are disjoint. But the remedy for an unlisted flood is to give it a row. What the lane had seen arriving there would then read as sent from there.

A replica tells a router's second export from a new router by clues in the ordinary alarms. So a lane's alarm waits for its shard's next ordinary one.

## Recording

These alerts are called sightings, and have their own place in the ledger and among an address's attacks. An address can then have a rule and an outbound alert at once, and nothing that makes filters reads them. No window or reading holds their traffic, so the leader commits a flood's latest proof about every five seconds. That is all of their record, and it survives a failover. An alert's top sources are the same customer's other sightings, so they need no sketch.

## What it cannot see

The outbound lane goes by the source address. Going by the interface would also catch forged sources, but floodwall does not know which port is whose.
