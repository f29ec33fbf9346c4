# The whole carrier, with a machine failing

## The question for separate machines

On one machine of 32 cores the simulated routers take 8 cores and the nodes 20, so the result depends on how much its host gives. Nor can a machine fail there.
Is the 99th percentile of time to block at most 800 ms when the nodes have the processors that the manual asks for, and one machine is lost?
Ten machines answer that: one that watches, three with a controller and four replicas each, and six with ten collectors, their routers and 66 edges each.
