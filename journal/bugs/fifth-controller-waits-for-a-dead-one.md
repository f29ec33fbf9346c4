# An empty controller of five waits for a dead one

**Found by** the checker's `five-controllers`, in the last run of all its scenarios.

**How it showed.** A controller came back on an empty disk while one of the other four was dead. It caught up with the log, but was not ready in the 30 s that the scenario allows.

**Cause.** It is ready only once it has copied the attack records of every other controller. With three controllers that is needed. With five, three others should be enough.

**Still open.** There was no time left to test a fix. The wait costs availability and no data, and the scenario is unchanged.
