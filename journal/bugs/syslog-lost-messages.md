# Syslog lost messages in five ways

**Found by** model-run testers.

**How it showed.** rsyslog got nothing if it read lines, if it refused TLS from over 20 ms away, if its name had moved, or if it listened only on its name's second address. After a pause of 15 s it had about 340 of 600 entries. `status` named the hook in only one of those.

**Cause.** A message counted as delivered once it was written and 20 ms had passed. A name was looked up once, for its first address.

**Fix.** [A batch counts once the server has read it and closed](../syslog-delivery.md). The name is looked up for each batch, and each address is tried. Over TCP a message ends in a newline, inside its count.

**Test.** `a_batch_is_delivered_only_if_the_server_has_read_it_all`, and the five scripts on syslog in `regressions/edges`.
