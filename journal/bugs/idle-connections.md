# Idle connections could keep operators and peers out

**Found by** the project's own review, which only wrote it into the manual.

**How it showed.** A node kept at most 2,048 HTTP connections and 1,024 handshakes. Anyone in reach could open that many and send nothing.

**Cause.** Further connections waited for a place, and an idle one kept its place for two minutes.

**Fix.** The oldest connection that has not had an answer from the API makes room, once it has had half a second to prove itself.

**Test.** `idle_connections_keep_no_operator_out` in `crates/base/node/src/http.rs`, and the test in `net/lobby.rs`.
