# A kept rule's renewed record took it out of incidents

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Five minutes after a flood, a rule that an operator had kept opened a page with no traffic. The next flood only updated that page, with the first flood's size and port.

**Cause.** A renewal is carried out as a change of hands, which cleared the rule's incident. A rule also kept its first proof for life.

**Fix.** A renewal leaves the rule's incident alone, and the next flood opens another. That flood's proof and description replace the first one's. A page is `info` only while its rule matches nothing for a flood. The page's wait for a description, the request for that, and the page's rate all go by the new proof's time.

The record still [had no time to block](returned-flood-had-no-time-to-block.md).

**Test.** `a_kept_rules_new_record_pages_nobody` in `crates/control/hooks`.
