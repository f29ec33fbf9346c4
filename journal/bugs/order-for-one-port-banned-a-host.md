# An order for one port made a script ban a whole host

**Found by** a model-run tester.

**How it showed.** `rules add --match 'udp src-port 53'` called a FastNetMon script with `ban`, and an order for a link banned a /16. Port 54 made no call.

**Cause.** A match that equals a signature counted as whole, and so did a rate limit.

**Fix.** An operator's order bans only if it drops a whole protocol.

**Test.** `an_order_for_a_signature_or_a_rate_limit_bans_nothing` and `edges/fastnetmon_bans_for_one_port`.
