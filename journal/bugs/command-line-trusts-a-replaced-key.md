# The command line trusted a replaced key

**Found by** the project's own review.

**How it showed.** After `replace` and `reload`, commands still sent their token to a controller that showed its old certificate.

**Cause.** The client checked only the authority's signature and the host's name, and certificates do not expire.

**Fix.** Before it sends anything, the client checks that the certificate is that of the node at this address, with a key of the folder's generation or later. ureq has no hook for this, so the client has its own TLS connector. The reload that revokes a key may have only that controller to go to, so `replace` notes the generations in force until then.

**What remains.** Browsers and other clients would need a revocation list, which is a new feature. docs/security.md says so.

**Test.** `the_command_line_does_not_trust_a_controller_whose_key_has_been_replaced` in `crates/front/floodwall/tests/folders/`.
