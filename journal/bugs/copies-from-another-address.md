# Copies from another address, format or domain counted twice

The manual warned of it, and the brief rules it out: a router that uses another source address for its second destination
doubled its counts, and got innocent traffic blocked.

**Cause.** Only streams with the same address, format and domain were ever compared.

**Fix.** Every alarm carries each stream's two least hashes of 16 records in a row. A replica links any two feeds that share
one, and counts one of them. A new feed's parcels wait half a second for that.

Hashes of single records would not do. Routers in one reflection flood report the very same records all the time, and taking the
least hashes picks the same ones at each. They would have been linked, and the flood missed. So a series must come from ten or more
senders, and its last record must have the same time, or the same sFlow agent. Times in two formats cannot be compared, so those
must come from one address.

**Two inputs that cannot be told apart.** One router exports a single sender's even flow from two addresses. Or two routers each
carry half of it. Steady routers are believed, so these add up. So do copies that differ in both address and format.

**Cost.** Every record is now hashed, and not only those of shared sources. By its fields, each stream adds 50 to 70 bytes to each
tick's alarms, and a replica keeps up to 28 MiB of hashes. None of this was measured under load.

**Tests.** `copies_from_another_address_or_domain_count_once` and `copies_in_another_format_count_once` in
`crates/collect/collector/tests/streams/copies.rs` failed before. `routers_in_one_flood_add_up_though_they_report_the_same_records` guards the other side.
