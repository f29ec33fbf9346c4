# Small faults of the commands

These bugs are open. No fix has been tried, and none has a test.

**Found by** an independent, model-run test of the connectors.

- `customer DIR set acme OLD prefix=NEW` ignores that cell, says "Nothing changed" and exits 0, since `customer.rs` overwrites the cell.
- `--match 'udp src-port 0-65535'` is shown as `dns,ntp,memcached,…; udp src-port 0-65535`.
- `rules show history` and `rules withdraw review` reach other routes of the API, and exit 1 instead of 5.
