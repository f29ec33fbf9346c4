# A handover put off the end of every order

**How it showed.** In one soak, orders were listed 2 and 4 s after their ends, while no controller had a fault. In another run two orders ended 4.5 s late as a controller was drained.

**Cause.** A leader that finds a notice or an end due after an [outage](order-ran-out-in-an-outage.md) ends no order for 4 s. It took for an outage any two seconds in which it had not led, so every new leader began with one. A leader looks at the orders every 400 ms, and with many orders something is nearly always due. The soak's operator drains controllers, and each handover then held all orders.

**Fix.** A follower keeps the same reckoning as it follows. It stops doing so when it hears no leader, or when something is due and the rule set stands still. So a takeover is an outage only if the last leader had really been two seconds behind, and a respite that was running goes on.

**Not chosen.** The heir could simply be told that it was handed the lead. But a drained controller can win the election that ends a real outage, and hand over at once.

**A second cause.** With that fix, three minutes of the soak with no faults still had one order 2.2 s late. Another target's suppression had lapsed a tenth of a second before its own order ended. That order had been owed no notice, since its target could not be blocked. But an overdue order with no notice was taken for one whose notice had been lost, and so all orders waited. A notice now counts as lost only if it was owed at the leader's last look too.

**What remains.** The 61 listings of the long soak were not read one by one, so some may have had a third cause.

**Tests.** `orders_end_on_time_across_a_handover`, `a_pause_that_ends_together_with_an_order_puts_off_no_end`, `an_order_whose_notice_is_lost_again_and_again_waits_for_it` and `a_new_leader_puts_an_orders_end_off_only_if_the_last_was_late_with_its_notice`.
