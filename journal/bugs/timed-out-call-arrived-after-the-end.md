# A webhook's attempt that had timed out arrived after the rule's end

**Found by** an independent, model-run test of the edges and hooks.

**How it showed.** The path to a receiver dropped every packet for 15 s. It then got `trigger` and `resolve`, and 11 s later another `trigger`, which left the incident open.

**Cause.** The first attempt was written to a connection that had been kept alive. At its timeout the socket was closed, and the kernel went on sending what it held.

**Fix.** A connection that closes with a request unanswered is reset, which discards what is unsent. That holds when the controller is killed too. The HTTP client offers no socket options and keeps its TCP transport private, so the hooks have a small one of their own. That interface may change in a minor version, so the client's is pinned.

**Test.** `regressions/edges/timed_out_call_arrives_after_the_end.py` was wrong before the fix and is right. `closing_resets_a_connection_only_while_a_request_is_unanswered` was written with the fix.

**Wrong guess.** A new connection for each call would pass the script, but not an outage that begins just after the handshake.
