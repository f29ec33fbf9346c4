# An operator's narrow rule kept a flood's protocol for good

**Found by:** An independent, model-run test of the screens.

**How it showed:** After a UDP flood on a host whose ICMP was blocked by hand, its UDP stayed dropped under the operator's name.

**Cause:** Nothing remembered what the operator had asked for.

**Fix:** The ledger notes that, and the rule narrows back to it after 60 seconds in which the rest of the traffic is quiet.

**Test:** `what_a_flood_added_to_an_operators_rule_goes_after_sixty_quiet_seconds` in `crates/control/rules/tests/lifecycle/account.rs`.

A rule that was widened before the upgrade's last snapshot has no such note, and keeps what it has.
