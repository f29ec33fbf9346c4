# A window is refused after an orderly restart of every node

A run of all the scripts found this, and it is open. `exports/restart_doubles_complete_windows` read ten windows of the minute before the restart. For the eleventh, all three replicas said that they had restarted since and that it may have been complete.

It has not been traced. Other runs of that script are right, so it is a race, and the script is now among the timed ones.
