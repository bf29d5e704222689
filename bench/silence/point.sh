#!/usr/bin/env bash
# Plays 4,000 hosts with a share of the weight silent, and prints one line of docs/plot/silence.csv.
# usage: point.sh PROGRAM LABEL SILENT_SHARE [slow]
# With "slow", the heaviest host holds 30% of the weight and cannot finish its checks in the window.
set -euo pipefail
program=$1 label=$2 silent=$3 slow=${4:-}
scenario=$(mktemp --suffix .toml)
trap 'rm "$scenario"' EXIT
weights=lognormal:1.5
[[ -z $slow ]] || weights=zipf:1.36
cat >"$scenario" <<TOML
seed = 21
epochs = 1
keepers = 5
swarms = 4
own_connections = true
[timing]
work = "20s"
validation = "60s"
escalation = "20s"
[puzzle]
cost = 64
[hosts]
count = 4000
weights = "$weights"
mean_score = 2048
TOML
[[ -z $slow ]] || printf '[[group]]\nbehaviour = "slow"\ncount = 1\npick = "heaviest"\ncheck_delay = "100ms"\n' >>"$scenario"
[[ $silent == 0 ]] || printf '[[group]]\nbehaviour = "silent"\nweight_share = %s\n' "$silent" >>"$scenario"
"$program" run "$scenario" --json | jq -r --arg fixed "$label,${slow:-none},$silent" \
  '"\($fixed),\(.epochs[0] | "\(.honest_final_s.p99),\(.honest.passed + .honest.upheld),\(.keeper_samples)"),\(.violations | length)"'
