#!/bin/bash
# Runs `floodwall bench` with the arguments given, and after a delay profiles up to twelve nodes of each role.
# Prints the benchmark's costs, and then each role's busiest functions as a share of that role's samples.
#
#   experiments/profile.sh DELAY SECONDS --preset carrier --scale 0.5 --seconds 30
set -eu
delay=$1 seconds=$2 work=$(mktemp -d)
shift 2
trap 'rm -r "$work"' EXIT
target/release/floodwall bench "$@" > "$work/out" 2>&1 &
bench=$!
until grep -q '^Playing' "$work/out"; do kill -0 $bench; sleep 0.2; done
# The benchmark starts the nodes itself, or through `floodwall up`.
ps -o pid=,args= --ppid "$bench,$(pgrep -d, -P $bench)" > "$work/nodes"
sleep "$delay"
roles=${ROLES:-aggregator collector controller enforcer}
for role in $roles; do
  pids=$(awk -v role="$role" 'index($NF, role) == 1 { print $1 }' "$work/nodes" | head -12 | paste -sd,)
  perf record -q -F 1999 -p "$pids" -o "$work/$role" -- sleep "$seconds" &
done
wait
grep -E '^(generator|time to block|lag|random|floods|storm|complete|[a-z]+ x[0-9]|cluster|a record|FAIL)' "$work/out"
for role in $roles; do
  echo "== $role"
  perf report -i "$work/$role" --sort sym --stdio 2> /dev/null |
    sed -E '/^#|^$/d; s/floodwall_//g; s/<impl [^>]*>:://; s/^ +//; s/% +\[\.\]//; s/% +\[k\]/ k/; s/ +- +-.*//; s/ +$//' |
    sed -E 's/^([0-9.]+ ).*(.{58})$/\1\2/' | head -"${TOP:-30}"
done
