#!/bin/bash
# Plays one epoch of 4,000 equal hosts with the production validation window, in which
# each check takes the given time, and prints the sizes of its archive. It takes 11 minutes.
#
#     measure.sh ASSAY-BINARY 100ms
set -euo pipefail

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cat >"$work/scenario.toml" <<END
keepers = 3
swarms = 4

[timing]
work = "40s"
validation = "10m"
escalation = "10m"

[puzzle]
cost = 4

[hosts]
count = 4000
weights = "equal"
mean_score = 4096

[[group]]
behaviour = "slow"
count = 4000
check_delay = "$2"
END
"$1" run "$work/scenario.toml" --dir "$work/run" --json | jq -c '.epochs[0] | {honest, ballots}'
cd "$work/run/keeper-1/data/archive"
wc -c -- 0000000001.*
