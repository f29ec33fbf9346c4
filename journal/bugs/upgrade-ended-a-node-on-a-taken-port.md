# An upgrade ended a node whose new port was taken

**Found by** a model-run tester, on real processes.

**How it showed.** The trial accepted the files, the collector ended, and floods passed.

**Cause.** The trial tried no address, and the new program closed the old socket before it bound the new.

**Fix.** The trial binds each address that the node does not hold, and checks its certificate as a start does. 0.8.0 does not say which it holds, so a new program that cannot bind also keeps the socket that it was given.

**Test.** `regressions/upkeep/upgrade_accepts_a_port_that_is_taken.py`, and `a_node_moves_to_a_changed_address_unless_that_is_taken`.
