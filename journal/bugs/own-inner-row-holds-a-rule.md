# A customer's own inner row holds a wide rule for ever

**Found by** an independent, model-run test of the core.

**How it showed.** A server with a row of its own and 1.5 Mpps of usual UDP lay in a /24 with a limit of 1 Mpps. A carpet of 5 s got the /24 a rule, which still stood after 1,950 s.

**Cause.** The /24's limit counts only the addresses that its row owns, but its filter spares no row of the same customer. The server's traffic is then among the drops, which edges do not count by address.

**Still open.** Three fixes were weighed, and none was built. Sparing the customer's own rows changes what the contract's `except` holds, and lets that part of a carpet through. Treating the drops as doubtful would lift the filter after 30 minutes in a real flood too. Taking the inner rows' traffic out of the drops needs readings that carry it, and works only where the edge exports its drops. Holding is the safe side. The cure for now is to withdraw the rule, or to give the inner row another customer's name.

**Test.** `regressions/rules/own_inner_row_holds_rule_for_ever.py` is expected to be wrong.
