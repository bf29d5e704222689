#!/bin/bash
# Takes the network that record.sh left in waiting.zip on, as a deployed market runs it: with a backup, a bucket,
# granted keys, payout addresses and a change of keepers. It needs Go, and the ports from record.sh's PORT to PORT+12.
#
#     record-deployed.sh ASSAY-BINARY FORMAT [PORT]
set -euo pipefail

assay=$(realpath "$1")
port=${3:-7410}
here=$(dirname "$(realpath "$0")")
out=$here/format-$2
# shellcheck source-path=SCRIPTDIR
source "$here/processes.sh"

go build -C "$here/store" -o "$work/store" .
cd "$work"
unzip -q "$out/waiting.zip" 'net/*'
mkdir seen
./store "127.0.0.1:$((port + 12))" bucket &
pids[store]=$!
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test
keeper_flags=(--backup "$work/backup" --bucket "s3://assay/epochs?endpoint=http://127.0.0.1:$((port + 12))" --keep-epochs 1 --keep-openings 1)

start_keepers 1 2 3
start_hosts
"$assay" status --wait 60s >/dev/null

# Epoch 3 has the grants and addresses, and keeper 6 takes the place of keeper 3.
"$assay" keys grant "$("$assay" keys new net/clerk.key)" --may deposit,name,lease --limit 90000 --quota 5000 >/dev/null
"$assay" keys grant "$("$assay" keys new net/payer.key)" --may debit --limit 900000 >/dev/null
"$assay" payouts delay 2s >/dev/null
"$assay" credit --operator-key net/clerk.key --id invoice-3 bob 4000 >/dev/null
"$assay" debit --operator-key net/payer.key --id refund-1 --deposit carol 20 >/dev/null
"$assay" host address --dir net/hosts/alice alice@bank >/dev/null
"$assay" host address --dir net/hosts/bob bob@bank >/dev/null
"$assay" owner address acme@bank >/dev/null
invite 6 $((port + 8))
"$assay" keepers replace 3 "$invitation" >/dev/null
wait "${pids[init-6]}"
unset 'pids[init-6]'
start_keepers 6
"$assay" status --wait 60s >/dev/null
stop keeper-3
rm -r net/keeper-3
settle 3

# Epoch 4 has a withdrawal, and brings the addresses into force.
"$assay" host withdraw --dir net/hosts/alice 3000 >/dev/null
"$assay" backups close >/dev/null
settle 4

# Epoch 5 is left open with verdicts, a payout, orders of three keys, a new address, and a new keeper that has never started.
"$assay" payouts due --out net/payout-5.csv >/dev/null
"$assay" debit --operator-key net/payer.key --id payout-5 --csv net/payout-5.csv --receipt net/payout-5.paid >/dev/null
"$assay" release >/dev/null
await '.phase == "PHASE_WORK" and .counts.claims == 5'
stop erin
"$assay" credit --operator-key net/clerk.key --id invoice-5 carol 600 >/dev/null
"$assay" debit --operator-key net/payer.key --id refund-5 --deposit dave 50 >/dev/null
"$assay" credit --id invoice-6 dave 70 >/dev/null
"$assay" host address --dir net/hosts/carol carol@bank >/dev/null
invite 7 $((port + 10))
"$assay" keepers add "$invitation" >/dev/null
wait "${pids[init-7]}"
unset 'pids[init-7]'
await '.counts.passed == 4'
"$assay" status --json >seen/status.json
"$assay" orders --json >seen/orders.json
for name in alice bob carol dave; do "$assay" verdict --epoch 5 --host "$name" --json >"seen/$name.json"; done
stop alice bob carol dave keeper-1 keeper-2 keeper-6
stop
jq -e '.epoch.number == "5"' seen/status.json >/dev/null
pack deployed net seen backup bucket
