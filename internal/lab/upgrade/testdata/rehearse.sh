#!/bin/bash
# Upgrades five running keepers from one build to another, in one phase of epoch 2, beside hosts that keep the old build.
# It needs jq and the loopback ports from PORT to PORT+9.
#
#     rehearse.sh OLD-BINARY NEW-BINARY waiting|challenge|work|sealed|validation|escalation [PORT]
set -euo pipefail

assay=$(realpath "$1")
new=$(realpath "$2")
phase=$3
port=${4:-7410}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$(realpath "$0")")/processes.sh"
keepers=(1 2 3 4 5)

fail() {
	echo "FAIL $phase: $1" >&2
	exit 1
}

cd "$work"
echo name,weight,balance >hosts.csv
for name in "${!scores[@]}"; do echo "$name,${scores[$name]},1000000" >>hosts.csv; done
"$assay" init --dir net --name rehearsal --deal --hosts hosts.csv --cost 16 --min-score 200 --work 6s --validation 8s --escalation 8s \
	127.0.0.1:{"$port",$((port + 2)),$((port + 4)),$((port + 6)),$((port + 8))} >/dev/null
start_keepers "${keepers[@]}"
start_hosts
"$assay" hold --epoch 2 >/dev/null
await '.number == "2"'
"$assay" credit --id invoice-1 alice 5000 >/dev/null

if [[ $phase == challenge ]]; then hide_shares "${keepers[@]}"; fi
if [[ $phase != waiting ]]; then "$assay" release >/dev/null; fi
# Alice, with a third of the weight, is paused once it has claimed. The other claims then get no verdict.
if [[ $phase != waiting && $phase != challenge ]]; then
	await '.phase == "PHASE_WORK" and .counts.claims == 5'
	kill -STOP "${pids[alice]}"
fi
if [[ $phase == sealed ]]; then hide_shares "${keepers[@]}"; fi
if [[ $phase == validation ]]; then await '.counts.opened == 4'; fi
await ".phase == \"PHASE_${phase^^}\""
stop "${keepers[@]/#/keeper-}"
return_shares
kill -CONT "${pids[alice]}"

# Four take the step, which is the least after a full stop. The fifth follows.
assay=$new
start_keepers 1 2 3 4
start_keepers 5
"$assay" release >/dev/null
await '.number == "3"'
"$assay" hold --epoch 4 >/dev/null
await '.number == "4"'
"$assay" status --wait 60s >/dev/null

mkdir exports
for epoch in 1 2 3; do
	"$assay" export --epoch $epoch --out exports/epoch-$epoch >/dev/null
	"$assay" results --epoch $epoch --json >>results.jsonl
done
"$assay" audit exports >audit.txt || fail "$(cat audit.txt)"
# Every claim is paid in full, but for the one that was not opened when its epoch was closed out. That costs nothing.
unopened=$([[ $phase == validation || $phase == escalation ]] && echo 1 || echo 0)
jq -es --argjson unopened "$unopened" 'length == 15 and all(.burnt == 0 and .next_weight == .weight)
	and (map(select(.reward == 10 * .score)) | length) == 15 - $unopened and (map(select(.fee == 0)) | length) == $unopened' \
	results.jsonl >/dev/null || fail "$(cat results.jsonl)"
earned=$(jq -s 'map(.reward - .fee) | add' results.jsonl)
listed=$("$assay" earnings --json | jq 'map(.amount) | add')
((earned == listed)) || fail "earnings of $listed are listed, not $earned"
echo "ok $phase: $((15 - unopened)) of 15 claims paid in full, earnings of $listed, three epochs audited"
