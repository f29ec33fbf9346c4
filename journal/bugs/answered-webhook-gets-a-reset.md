# A webhook that answered with `Connection: close` got a reset

**Found by** an independent, model-run test of the fixes to the edges.

**How it showed.** The receiver saw a reset after each event. No event was lost.

**Cause.** A connection was set to close normally again only when it was kept for another request.

**Fix.** The start of an HTTP answer does that too. Under TLS the answer cannot be seen at that layer, so such a receiver still gets the reset.

**Test.** `closing_resets_a_connection_only_while_a_request_is_unanswered`.
