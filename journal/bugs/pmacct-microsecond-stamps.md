# pmacct's microsecond stamps were not read

**Found by** an independent, model-run test of the connectors. With `nfprobe_tstamp_usec`, 0.6 times a limit was blocked.

**Cause.** A capture shows that pmacct then gives elements 154 and 155 sixteen bytes each: Unix seconds, and microseconds. Numbers of over eight bytes were passed over, so flows of two seconds counted at their arrival.

**Fix.** That form is read, in NetFlow v9 and IPFIX.

**Test.** `pmaccts_microsecond_times_are_seconds_and_microseconds` in `crates/collect/flow/tests/decode/fields.rs` read no times before.
