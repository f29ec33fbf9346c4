# Small faults of the commands

**Found by** an independent, model-run test of the connectors.

- `customer DIR set acme OLD prefix=NEW` ignores that cell, says "Nothing changed" and exits 0, since `customer.rs` overwrites the cell.
- `--match 'udp src-port 0-65535'` is shown as `dns,ntp,memcached,…; udp src-port 0-65535`.
- `rules show history` and `rules withdraw review` reach other routes of the API, and exit 1 instead of 5.
- `customer DIR set acme '*' host_bps=500M` changed no limit and said nothing, if every row had a cell of its own, as after `suggest --write`.

**Fixes.** `prefix=NEW` is refused. A range of ports is no longer also shown as the signatures that it holds. Dropping a full range from the match was weighed and not done, since the match would then also hit later fragments. A word with no digit is no rule's id. A default that rows override gets a warning that counts them.

**Tests.** `a_command_that_cannot_do_all_that_it_was_asked_says_so` and `a_range_of_ports_is_shown_as_it_was_given`.
