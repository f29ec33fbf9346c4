# A cover and a rule inside it both ended in mid-flood

**Found by** an independent, model-run review of the changes to the ends of rules.

**How it showed.** A host with a limit of 200k got 150k of UDP, which a cover dropped, and 150k of TCP, which its own rule dropped. The edge hid both. Both rules ended after 63 s, and the flood passed for a second or two.

**Cause.** [An earlier fix](host-flood-widened-a-cover.md) gave a flood inside a cover a rule of its own. That put one host's drops on two counters, and nothing added them.

**Fix.** For a second that is loud for neither rule, the drops that the export has not shown are added, and held to the inner target's limits that both can count towards. If they are over, both counts restart (`rules/src/quiet/nested.rs`).
A second that is loud for one by itself does not hold the other. What that lets through is under the limit, and the rule that stays sees it.

**Tests.** The last two in `crates/control/rules/tests/lifecycle/covers.rs`, and `regressions/rules/rule_inside_a_cover_splits_a_flood.py`.

**The price.** The cover's hidden drops may be its other hosts'. If they and the host's own innocent drops are over the limit together, both stay until the cover is lifted to look. A widened cover was held just so.

**Not chosen.** Giving the inner rule the cover's protocols too would keep an innocent protocol blocked after the cover has gone.

**Inside a subnet's rule.** At first only covers were paired, since a subnet's innocent traffic is often over a host's limit and would hold both rules for good. An independent, model-run test of the fix showed the same early end inside a /24's own rule: `regressions/rules/rule_inside_a_subnets_rule_splits_a_flood.py`. Such a second now holds only the inner rule, which sees the whole flood once the wide one has gone. Where the hidden drops were other hosts', the inner rule ends up to a minute after the wide one, which is the safe side. The test is `a_flood_that_is_split_between_a_subnets_rule_and_a_hosts_holds_only_the_hosts_and_only_while_both_stand`.
