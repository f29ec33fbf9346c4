# A restore that was started again lost the newer attack records

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The manual's steps were taken twice, and the record of an attack from after the backup was gone.

**Cause.** The second step 4 moved the backup's file, and left the newer one in a folder that step 9 deletes.

**Fix.** The manual and the command say to take that step only once.

**Test.** There is none, since only the steps have changed.
