# A paused enforcer makes a record's peak too high

**Found by** an independent, model-run test of detection and attack records.

**How it showed.** A flood of 100 kpps was dropped and not exported. A named poller posted the drops every second, and waited for each answer. After the enforcer was paused for 15 s, the record's peak was at least 1.59 Mpps. Pollers with periods of 1.5 to 6 s gave 10 to 2.8 times the truth. That happened to 14 of 14 hosts in two runs, and none was blackholed.

**Cause.** This is inferred from the behaviour. The post that waited in the socket is dated when it is read. The next one holds the whole pause, and is taken for the one period since then.

**Fix.** After a report that may have waited, only the mean of it and the next is sure.

**Tests.** `edges/paused_enforcer_raises_a_peak`.
