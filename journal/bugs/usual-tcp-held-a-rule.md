# Ordinary TCP kept a host with a SYN limit blocked for 30 minutes

**Found by** an independent, model-run review of the changes to the ends of rules.

**How it showed.** A host had 100k of plain TCP and `syn_pps` of 20k. Behind an edge that hides its drops, its rule was still there 90 s after an ACK flood of 5 s.

**Cause.** [An earlier fix](syn-flood-passed-for-usual-tcp.md) stopped crediting a host's usual traffic at all, and took the assertion on it out of its test. Before that, one and a half times the usual traffic was taken off any drops.

**Fix.** Readings again carry the traffic from just before the flood. It explains a second's drops only if all of this holds:

- the drops are within a third of it, in packets and in bytes;
- the limited class has never been crossed, nor seen above its usual level, in the proof or in a reading;
- the rule is no cover.

It is credited once, not one and a half times. Any other drops hold the rule as before.

**Tests.** `hidden_drops_beyond_the_usual_traffic_...` has its assertion back, and the two tests after it in `crates/control/rules/tests/lifecycle/account.rs` try the opposite inputs. The scripts are `usual_tcp_holds_rule_with_syn_limit.py` and `hidden_syn_flood_passes_for_usual_tcp.py` in `regressions/rules/`.

**What cannot be told.** A SYN flood that begins under the filter, and has the packets and bytes of the usual traffic that it replaced, sends the same reports as that traffic. Its rule ends, and it is blocked anew (`known_issue_a_hidden_syn_flood_that_mimics_...`). Usual traffic that changes by over a third still holds the rule.

**What is still open** is shown by `known_issue_ordinary_tcp_...`.
