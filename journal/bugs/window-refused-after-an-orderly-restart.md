# A window is refused after an orderly restart of every node

**Found by** a run of all the scripts. It is open.

**How it showed.** `exports/restart_doubles_complete_windows` reads the windows of the minute before the restart. For one of them, all three replicas said that they had restarted since and that it may have been complete.

**Cause.** There are two. A window that was partial before the restart is refused after it, since no replica can tell it from one of which a part is lost. That is right, and the script now allows it for just those windows. But in 8 of 48 runs on an overloaded machine, a window that had been complete was refused too. In the three that were read, the new replicas took the resent copies of a router for a handover between its collectors, which their earlier lives had not seen. The saved minute then names that handover too. The simulated routers had probably been held up at those moments.
