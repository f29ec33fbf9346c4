# A test's client lost a connection

**Found by** the project's own CI, once.

**How it showed.** `a_bad_request_gets_a_json_error…` got no answer to one request. It passed in 96 further runs.

**Cause.** It was not confirmed. A request that is refused before its body is read can close its connection, and the test's client kept connections for reuse, so the next request may have gone into one that was closing. HTTP allows a server that.

**Fix.** The tests' client opens a new connection for each request. No assertion changed.

**Test.** There is no new one, since the race could not be repeated.
