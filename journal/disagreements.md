# Where the documents of 0.6.0 disagreed

A model-run reading of 0.6.0 found 71 places where the manual, the brief and the operator's interface disagreed. Each was compared with the present manual, the [known issues](../README.md#known-issues) and the journal, but not with the code.

| matter | how it stands |
| --- | --- |
| False blocks under 0.9 times a limit | It is open, and in the known issues. |
| Missed bursts and late lasting floods | It is open, and in the known issues. |
| Wrong complete windows | It is open, and in the known issues. |
| Shards that lack processor time | It is open, and in the known issues. |
| Rules that outlast their quiet time | It is open, and in the known issues. |
| Rules that are too wide after a restart | It is open, and in the known issues. |
| Time to block against its goal | It is open, and in the known issues. |
| Commits that wait for a missing controller | It is open, and in the known issues. |
| A move between shards delays a block | The manual was [out of date](bugs/move-said-to-delay-a-weak-flood.md). |
| A slow router gets a block late | It is open, and in the known issues. |
| Undeclared copies count twice | It is open, and in the known issues. |
| New matches reopen a flood | It is open, and in the known issues. |
| First filters that leak | It is open, and in the known issues. |
| Storms delay or hide floods | It is open, and in the known issues. |
| Windows are gone after all replicas restart | It is open, and in the known issues. |
| Slack outlasts an agent's stop | It is open, and in the known issues. |
| A failure is said never to cost a right answer | It is open, and in the known issues. |
| A clock step is followed in 5 s, or 25 | It is open, and in the known issues. |
| An unrelated router holds a total's rules | It is open, and in the known issues. |
| Long flows that expire in turn are blocked | [A reading](known-issues-of-0.6.0.md) accepted that two situations cannot be told apart. |
| The help on renewed tokens | The help's words were mended. |
| The help on what a pause stops | The help's words were mended. |
| An old disk sends a filter in a pause | It is open, and in the known issues. |
| The guarantees omitted lifted filters | The manual's words were mended. |
| A failed FastNetMon call is not repeated | The manual's words were mended. |
| Named tokens need a leader | The manual's words were mended. |
| Customers' reports give routers' labels | The manual's words were mended. |
| A customer's total, and the bound | The manual's words were mended. |
| Whether routers need NTP | The manual's words were mended. |
| Whether routers can be forged | The manual's words were mended. |
| An edge that is not set up for a step | The manual's words were mended. |
| Which rows divert a mimic | The manual's words were mended. |
| Sketches are not count-min | An [earlier reading](documents-that-disagreed.md) settled it. |
| Detection has its own lane | An [earlier reading](documents-that-disagreed.md) settled it. |
| The brief's design against the architecture | An [earlier reading](documents-that-disagreed.md) settled it. |
| A part of a subnet may be refused | An [earlier reading](documents-that-disagreed.md) settled it. |
| A window waits at most 150 s | An [earlier reading](documents-that-disagreed.md) settled it. |
| A row for every target, and a wait for any timeout | An [earlier reading](documents-that-disagreed.md) settled it. |
| P1's condition on routers | An [earlier reading](documents-that-disagreed.md) settled it. |
| Operators use the budget's last tenth | An [earlier reading](documents-that-disagreed.md) settled it. |
| A delayed window becomes complete | An [earlier reading](documents-that-disagreed.md) settled it. |
| What a data folder holds | An [earlier reading](documents-that-disagreed.md) settled it. |
| Provisional filters do not lapse | An [earlier reading](documents-that-disagreed.md) settled it. |
| A filter is lifted behind hidden drops | [Earlier readings](known-issues-since-0.5.0.md) accepted that two situations cannot be told apart. |
| Unannounced sampling gets traffic blocked | [Earlier readings](known-issues-since-0.5.0.md) accepted that two situations cannot be told apart. |
| A minute waits for a dead third replica | [Earlier readings](known-issues-since-0.5.0.md) accepted that two situations cannot be told apart. |
| Clocks that stay ahead for over a minute, and return | [Earlier readings](known-issues-since-0.5.0.md) accepted that two situations cannot be told apart. |
| The conditions on blocking at all | The operator's interface states this limit. |
| The conditions on one second | The operator's interface states this limit. |
| Deadlines need even pacing and little slack | The operator's interface states this limit. |
| An unchosen limit never blocks | The operator's interface states this limit. |
| Records may count next door | The operator's interface states this limit. |
| An exporter is given up after ten minutes | The operator's interface states this limit. |
| Rules nest, and covers end them | The operator's interface states this limit. |
| Repair needs a leader | The operator's interface states this limit. |
| Minutes are deleted by age | The operator's interface states this limit. |
| Covers and diversions take innocent traffic | It is a stated part of the design. |
| The assumptions on disks, clocks and paths | It is a stated part of the design. |
| Export can be forged, though metrics now need a token | It is a stated part of the design. |
| Flow caches cannot meet 3 s, and their load is unmeasured | It is open, and in the known issues. |
| Complete windows are low after unseen loss | [A reading](known-issues-of-0.6.0.md) accepted that two situations cannot be told apart. |
| The stale banner's limit is not given as 5 s | The manual's words were mended. The page raises it at 4 s, and `browser.test.js` holds it to 5 s. |
| Blackholes and returning sessions drop trusted sources | [Earlier readings](known-issues-since-0.5.0.md) accepted the FlowSpec gap as unavoidable. |
| An upgrade from before 0.6.0 can open parts of rules | It is not settled. |
| A backlog is judged evenly, or by slack | It is not settled. |
| A long flow is shortened only if 3 s over its timeout | It is not settled. |
| Outbound alerts have no sources or whole curve | The manual's words were mended. The interface owes only the alert and its `top_sources`, and `more-limits.md` always gave the exception. |
| A full edge withdraws before it widens | [Earlier readings](known-issues-since-0.5.0.md) accepted the FlowSpec gap as unavoidable. |
| What five controllers wait for | It is not settled. |
| A total's first rules are too few | [An earlier reading](known-issues-since-0.5.0.md#a-fourth-reading) found it within what chance allows. |
| What needs no token | Metrics now need one from other machines. The OpenAPI document needs none, as the manual says. |
