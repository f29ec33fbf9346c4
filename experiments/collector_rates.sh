#!/bin/bash
# How much one collector on four cores loses at each rate, beside nfcapd at its best, which is discarding its output.
#
#     experiments/collector_rates.sh BINARY PEERS RATE...
#
# Run it as root on 16 cores or more. PEERS is a writable copy of the folder with which the other tools are measured
# (docs/performance.md). Loss counts from the first datagram.
set -eu
binary=$(realpath "$1") peers=$2
shift 2
cargo build --quiet --release --manifest-path "$peers/blast/Cargo.toml"
for rate in "$@"; do
    unshare -n "$(dirname "$0")/collector_load.py" "$binary" "$peers/blast/target/release/blast" ipfix "$rate" \
        --collector-cores 0-3 --first-sender-core 4 --senders 6 --cores 10-15 --warm 0 --seconds 6
    "$peers/run.py" cost --tools nfdump-null --formats ipfix --rates "$rate" --no-max --runs 1 --warm 0 --secs 6 \
        --cores 0-9 --senders 6 2>&1 | grep -m1 -o '"loss": [0-9.e-]*' | sed 's/^/  nfcapd /'
done
