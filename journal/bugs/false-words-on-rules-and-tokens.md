# Pages and the audit log said false things of rules and tokens

**Found by** an independent, model-run test of the dashboard and the reports.

**How it showed.** A customer read that an ended attack's rule went on. A replacement was logged as an addition, and searches missed a proxy's user and port 11211. A rule with two operators' orders named one. A token's expiry had no year.

**Cause.** Each text was made from only a part of the facts. The page took a withheld reason for an absent one.

**Fix.** The page gives a customer no reason. The log names each order that a replacement removed, and is searched by user and by a signature's port. Each order keeps its own reason, and a rule gives them all. Dates in the settings have their year unless it is this one.

**Test.** `customers.test.js`, `matches.test.js`, `each_order_keeps_its_own_reason`, `a_rule_names_everyone_with_an_order` and `an_entry_is_found_by_a_proxys_user`.
