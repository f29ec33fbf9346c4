# Turns at a paced edge

**Problem.** A router that installs 250 routes a second takes 10 s over 2,500. Floods [waited that long](bugs/paced-edge-held-floods-back.md) for whatever the queue ranked with them or never saw, and a filter that had passed the queue [was called pending](bugs/paced-edge-denied-its-filter.md).

**Turns.** A provisional filter is a new flood's by definition, so those go first, single ones ahead of covers. An operator's order used to pass a storm, and now waits for its covers, which a storm is sized to install in about two seconds. Taking turns between the kinds was rejected by argument, since a script's orders would then halve a storm's pace.

**Communities** come from the plan and not from filters, so the queue cannot see them. They are held back as routes are compiled: a route that differs only in its communities is left as it is, unless the routers' reckoned queue is under half a second. So 2,000 routes take about 16 s to get a new one, where they took 8, and a flood meanwhile took 0.3 s where it took 7.5. Diversions, blackholes and operators' communities go first. A changed list of trusted sources is held back in the same way, a destination at a time.

**Reports.** Three ways were considered.

| way | why not, or why |
| --- | --- |
| Report the newest version, and call the waiting filters lacking. | Ends would seem done, and a queue would raise the alert for lost filters. |
| List the filters that have passed the queue. | A filter that was installed before the queue formed, and committed after, is no change and would be in no list. |
| List the filters that wait, with the newest version. | It is exact, and ends cost nothing. This was chosen. |

A list can have thousands of targets, so all edges together list 120,000, and each at least 256. An edge with more reports as it did before. The log has a new kind of entry, for rules that are installed ahead of their version.

**Still open.** One filter is released whole, so an order of hundreds of routes delays a flood by their time. A change of the edge's own settings is sent at once, and so is a changed list of trusted sources if the old and new routes do not fit the budget together.
