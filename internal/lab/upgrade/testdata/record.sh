#!/bin/bash
# Records what a build stores, and what it answers, as zip files in a folder beside this script.
# It needs jq, zip and the loopback ports from PORT to PORT+7. README.md describes the files.
#
#     record.sh ASSAY-BINARY FORMAT [PORT]
set -euo pipefail

assay=$(realpath "$1")
format=$2
port=${3:-7410}
here=$(dirname "$(realpath "$0")")
out=$here/format-$format
mkdir -p "$out"
# shellcheck source-path=SCRIPTDIR
source "$here/processes.sh"

# begin starts a copy of the held network.
begin() {
	cp -a "$work/held" "$work/$1"
	cd "$work/$1"
	start_keepers 1 2 3
	start_hosts
}

# freeze notes what clients have seen of the open epoch, stops everything, and packs the folders
# under a name. That is also the phase, unless a second argument gives it.
freeze() {
	mkdir -p seen
	"$assay" status --json >seen/status.json
	local phase=${2:-$1}
	if jq -e '.epoch.counts.passed > 0' seen/status.json >/dev/null; then
		for name in alice bob carol dave; do "$assay" verdict --epoch 3 --host "$name" --json >"seen/$name.json"; done
	fi
	stop
	return_shares
	jq -e ".epoch.phase == \"PHASE_${phase^^}\"" seen/status.json >/dev/null
	pack "$1" net seen
}

# Two epochs settle. Keeper 4 is removed during the first, and a credit and a debit fall in the second.
# Erin's score rises in the second, so that rules 2 leave a part of its reward unpaid.
mkdir "$work/held"
cd "$work/held"
echo name,weight,balance >hosts.csv
for name in "${!scores[@]}"; do echo "$name,${scores[$name]},1000000" >>hosts.csv; done
echo absent,200,1000000 >>hosts.csv
"$assay" init --dir net --name fixture --deal --hosts hosts.csv --cost 16 --min-score 200 \
	--work 6s --validation 8s --escalation 8s 127.0.0.1:{"$port",$((port + 2)),$((port + 4)),$((port + 6))} >/dev/null
start_keepers 1 2 3 4
"$assay" status --wait 60s >/dev/null
for name in alice bob carol dave; do start_host "$name"; done
start_host erin 200
"$assay" hold --epoch 2 >/dev/null
await '.phase == "PHASE_WORK"'
"$assay" keepers remove 4 >/dev/null
stop keeper-4
rm -r net/keeper-4
await '.number == "2"'
stop erin
start_host erin
"$assay" release >/dev/null
"$assay" hold --epoch 3 >/dev/null
await '.phase == "PHASE_WORK"'
"$assay" credit --id invoice-1 alice 5000 >/dev/null
"$assay" debit --id payout-1 bob 700 >/dev/null
if ((format >= 3)); then
	"$assay" keys payments "$("$assay" keys new net/payments.key)" >/dev/null
	printf 'name,amount\ncarol,300\nabsent,2000000\n' >net/payout-2.csv
	"$assay" debit --payments-key net/payments.key --id payout-2 --csv net/payout-2.csv --receipt net/payout-2.paid >/dev/null
	"$assay" credit --id invoice-2 --name acme "$("$assay" owner init)" 500000 >/dev/null
	"$assay" host init --dir net/machine >/dev/null
	"$assay" owner add --name rack-1 "$("$assay" host consent --dir net/machine acme)" 70000 >/dev/null
fi
await '.number == "3" and .phase == "PHASE_WAITING"'

mkdir -p answers/{exports,pruned,proofs,results,accounts}
for epoch in 1 2; do
	"$assay" export --epoch $epoch --out answers/exports/epoch-$epoch >/dev/null
	"$assay" export --epoch $epoch --out answers/pruned/epoch-$epoch --without-openings >/dev/null
	"$assay" results --epoch $epoch --json >answers/results/epoch-$epoch.jsonl
	"$assay" verdict --epoch $epoch --host alice --json >answers/proofs/epoch-$epoch.json
done
for name in "${!scores[@]}" absent; do "$assay" account "$name" --json >"answers/accounts/$name.json"; done
"$assay" watch --state answers/watch.head --once >/dev/null
"$assay" audit answers/exports --json >answers/audit.json
"$assay" audit answers/pruned --without-openings --json >answers/audit-pruned.json
"$assay" keeper backup backup --config net/keeper-1/keeper.toml --keep-openings 1 >/dev/null
freeze waiting
pack answers answers
pack backup backup
rm -r answers backup seen

# Erin stops once it has claimed, so its claim is unopened.
claim() {
	begin "$1"
	"$assay" release >/dev/null
	await '.phase == "PHASE_WORK" and .counts.claims == 5'
	stop erin "${@:2}"
}

claim work
freeze work

# Keepers of version 7 make a missing share again from the record, so nothing holds them in these two phases.
if ((format < 7)); then
	begin challenge
	hide_shares 1 2 3
	"$assay" release >/dev/null
	await '.phase == "PHASE_CHALLENGE"'
	freeze challenge

	claim sealed
	sleep 2 # or keepers that stop before they have logged that they told the challenge would restart the work
	hide_shares 1 2 3
	await '.phase == "PHASE_SEALED"'
	freeze sealed
fi

claim validation
await '.counts.passed == 4'
freeze validation

claim escalation
await '.phase == "PHASE_ESCALATION"'
freeze escalation

# Alice stops too, and has a third of the weight. The other claims then have votes and no verdict.
claim voting alice
await '.counts.opened == 3 and (.counts.slots_voted | tonumber) > 150'
freeze voting validation

claim undecided alice
await '.phase == "PHASE_ESCALATION"'
freeze undecided escalation

# A module is the puzzle, a running host is adopted, and the open epoch has orders of each kind.
if ((format >= 3)); then
	begin market
	"$assay" params --puzzle "$here/../../../../examples/matmul/matmul.wasm" --cost 1 --min-score 200 --at-once --force >/dev/null
	consent=$("$assay" host consent --dir net/hosts/dave acme)
	if ((format >= 4)); then consent=$("$assay" approve dave acme "$consent"); fi
	"$assay" owner add "$consent" 900000 >/dev/null
	"$assay" release >/dev/null
	await '.phase == "PHASE_WORK" and .counts.claims == 5'
	stop erin
	"$assay" earnings --out net/payout-3.csv >/dev/null
	"$assay" debit --payments-key net/payments.key --id payout-3 --csv net/payout-3.csv --receipt net/payout-3.paid >/dev/null
	"$assay" owner fund --draft-for acme acme/rack-1 80000 >draft.json
	"$assay" owner sign draft.json >net/unsent.json
	await '.counts.passed == 4'
	freeze market validation
fi

# Epoch 3 settles with the options that a market has had since version 5.
if ((format >= 5)); then
	begin options
	"$assay" keys grant "$("$assay" keys new net/clerk.key)" --may deposit,lease --limit 9000 >/dev/null
	"$assay" keys recovery "$("$assay" keys new net/recovery.key)" --delay 72h >/dev/null
	"$assay" payouts delay 72h >/dev/null
	"$assay" credit --operator-key net/clerk.key --id invoice-3 bob 4000 >/dev/null
	"$assay" lease --operator-key net/clerk.key --id job-1 erin --epochs 9 >/dev/null
	"$assay" host address --dir net/hosts/alice alice@bank >/dev/null
	"$assay" owner token net/token 5 70000 >/dev/null
	"$assay" params --reward-pool 20000 --at-once --force >/dev/null
	"$assay" class add gpu --cost 16 --min-score 200 --force >/dev/null
	stop erin
	"$assay" release >/dev/null
	"$assay" hold --epoch 4 >/dev/null
	await '.number == "4"'
	mkdir seen
	"$assay" export --epoch 3 --out seen/epoch-3 >/dev/null
	freeze options waiting
fi

cd "$work"
"$assay" run "$here/cheats.toml" --dir run >/dev/null 2>&1
mkdir cheats
cp -r run/exports run/network.json cheats
"$assay" audit cheats/exports --network cheats/network.json --json >cheats/audit.json
pack cheats cheats

# The same scenario again, stopped in its second epoch once a cheat has been caught.
mkdir -p "$work/cheating/seen"
cd "$work/cheating"
start run run "$here/cheats.toml" --dir net >/dev/null
await '.number == "2" and .phase == "PHASE_VALIDATION" and .counts.failed + .counts.rejected > 0'
"$assay" status --json >seen/status.json
stop
pack cheating seen net -x 'net/history/*' 'net/logs/*' 'net/exports/*' 'net/swarm*'
