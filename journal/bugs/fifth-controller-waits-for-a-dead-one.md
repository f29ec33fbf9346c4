# An empty controller of five waited for a dead one

**Found by** the checker's `five-controllers`, in the last run of all its scenarios.

**How it showed.** A controller came back on an empty disk while one of the other four was dead. It caught up with the log, but was not ready in the 30 s that the scenario allows.

**Cause.** It was ready only once it had copied the attack records of every other controller. With three controllers that is needed. With five it is not.

**Fix.** It is ready once it has copied from a majority of all the controllers, which is still both others of three. It copies from the rest when they return.

**Test.** The scenario, unchanged, failed in five of five runs before the fix.
