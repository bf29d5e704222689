#!/bin/sh
# Plays kestrel.toml without proofs being requested and then with, or the other way round.
# It plays two shorter epochs, since the first has no fact to prove until its verdicts begin.
# Usage, from the repository's root: pair.sh FOLDER_OF_BUILT_PROGRAMS [MODES]
set -eu
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
sed 's/^epochs = 1/epochs = 2/; s/^work = .*/work = "6s"/; s/^validation = .*/validation = "10s"/' scenarios/kestrel.toml >"$work/scenario.toml"
for mode in ${2:-without with}; do
	"$1/assay" run "$work/scenario.toml" --dir "$work/$mode" --report "$work/report.json" >/dev/null 2>&1 &
	run=$!
	if [ "$mode" = with ]; then
		while [ ! -s "$work/with/network.json" ]; do sleep 0.1; done
		"$1/proof-load" "$work/with/network.json" &
		load=$!
	fi
	wait $run || echo "the run exited $?"
	if [ "$mode" = with ]; then
		kill "$load"
		wait "$load"
	fi
	jq -r --arg mode "$mode" '[$mode, "p99_s", .epochs[].honest_final_s.p99, "keeper_cpu_s", .keeper_cpu_s] | join(" ")' "$work/report.json"
done
