# Backups to SMB or NFS shares would fail

**Found by** a model-run review of the code.

**How it showed.** It was read in flock(2), and not seen. On SMB a lock bars other descriptors, and on NFS it needs a writable one.

**Cause.** The draft was verified through a second descriptor, and a draft that had been left behind was locked through a read-only one.

**Fix.** The draft is read through the descriptor that holds the lock, and an old one is opened for writing.

**Test.** There is none, since no share was at hand. The backup's tests cover the new path on a local disk.
