# Short floods waited for a frozen site

**Found by** an independent model-run test of strain, once, on an overloaded machine.

**How it showed.** A site with the leader, a replica of each shard and a sixth of the collectors froze for 9 s during a storm. Of 500 floods of 2.5 s, 18 that had begun just before were blocked only when it resumed.

**What was tried.** `regressions/stress/frozen_site_delays_short_floods.py` stages that with 3,000 victims, and sends the short floods through the five collectors that run on. The freeze came 0.9, 1.2 and 2 s after the storm began, and once took the second replicas in place of the first. Those four ran on 0.6.0 and on a later build, on three cores that other work shared. All 500 floods were blocked in each of the eight runs, within 2.2 s. So it was not reproduced.

**Possible causes.** In 0.6.0 a replica with under a third of a core left rows to a paused sibling for up to 10 s, and that has been mended. And a flood that only the frozen collector receives cannot be blocked until it resumes.
