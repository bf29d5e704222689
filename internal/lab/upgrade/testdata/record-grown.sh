#!/bin/bash
# Takes the network that record.sh left in waiting.zip on, as a market of version 7 runs it: grown to six keepers,
# with a listed backup, encrypted addresses and a folder of payouts. It needs the ports from record.sh's PORT to PORT+13.
#
#     record-grown.sh ASSAY-BINARY FORMAT [PORT]
set -euo pipefail

assay=$(realpath "$1")
port=${3:-7410}
here=$(dirname "$(realpath "$0")")
out=$here/format-$2
# shellcheck source-path=SCRIPTDIR
source "$here/processes.sh"

cd "$work"
unzip -q "$out/waiting.zip" 'net/*'
mkdir seen
keeper_flags=(--backup "$work/backup")

# The bank's statement is bank.csv. It has sent every payment but bob's, which stays pending.
cat >bank <<'END'
#!/bin/sh
touch bank.csv
case $1 in
send) cat >>bank.csv ;;
report) awk -F, '{ print $1 "," ($4 == "bob@bank" ? "pending" : "sent") "," $3 }' bank.csv ;;
esac
END
chmod +x bank

start_keepers 1 2 3
start_hosts
"$assay" status --wait 60s >/dev/null
for id in 6 7 8; do
	invite $id $((port + 2 * id - 4))
	"$assay" keepers add "$invitation" >/dev/null
	wait "${pids[init-$id]}"
	unset "pids[init-$id]"
	start_keepers $id
	"$assay" status --wait 60s >/dev/null
done
"$assay" backups add >/dev/null
"$assay" payouts delay 2s >/dev/null
"$assay" keys grant "$("$assay" keys new net/payer.key)" --may debit --limit 90000000 >/dev/null
for name in alice bob carol; do "$assay" host address --dir "net/hosts/$name" "$name@bank" >/dev/null; done
settle 3
settle 4

# Epoch 5 is left open with verdicts and a payout.
"$assay" payouts run --dir payouts --bank ./bank --payments-key net/payer.key >/dev/null || (($? == 1))
"$assay" release >/dev/null
await '.phase == "PHASE_WORK" and .counts.claims == 5'
stop erin
await '.counts.passed == 4'
"$assay" status --json >seen/status.json
for name in alice bob carol dave; do "$assay" verdict --epoch 5 --host "$name" --json >"seen/$name.json"; done
stop
jq -e '.epoch.number == "5"' seen/status.json >/dev/null
pack grown net seen backup payouts bank.csv
