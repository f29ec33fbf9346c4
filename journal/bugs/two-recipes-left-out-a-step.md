# Two of the manual's recipes left out a step

**Found by** an independent model-run test of the operator's tools, which followed the manual word for word.

**How it showed.** To keep the backup's plan after a restore, the operator replaces a lost machine a second time. The manual then had only the controllers restarted, so that machine's enforcer and replica kept revoked keys, and a new flood was not blocked. And the recipe to go back to an earlier customer file forced the folder's old `floodwall.toml` too, which turned blocking off again.

**Cause.** `replace` gives every node of a machine a new key, and `reload --force` applies both files.

**Fix.** The first recipe restarts all of that machine's nodes, and the second begins with a pull. The product is unchanged.

**Tests.** None in the repository. The finder's script for the second is right with the pull.
