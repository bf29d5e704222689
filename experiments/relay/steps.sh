#!/bin/bash
# Plays steps.toml once as it is, and once with each step of journal/relays.md taken out.
# It counts what relay 1 does from 1 s before the seal until 6 s after it. Run it from the repository's root.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

counters() {
	address=$(jq -r '.relays.relays[0].address // empty' "$work/run/network.json")
	[ -z "$address" ] || curl -s --cacert "$work/run/ca.pem" "https://$address/metrics" |
		grep -E '^(assay_relay_(questions|batches|requests)_total|process_cpu_seconds_total)'
}

# play NAME FILE EDIT plays a copy of the code in which sed has made the edit to the file.
play() {
	rm -rf "$work/src" "$work/run"
	mkdir "$work/src"
	git archive HEAD | tar -x -C "$work/src"
	sed -i "$3" "$work/src/$2"
	(cd "$work/src" && go build -trimpath -o ../assay ./cmd/assay)
	"$work/assay" run "$work/src/experiments/relay/steps.toml" --dir "$work/run" >"$work/out" 2>&1 &
	until grep -q "epoch 1 work" "$work/out"; do
		kill -0 $! || { cat "$work/out"; exit 1; }
		sleep 0.1
	done
	sleep 11
	counters >"$work/before"
	sleep 7
	counters >"$work/after"
	wait $!
	echo "== $1"
	awk 'FILENAME ~ /before$/ { before[$1] = $2; next } $2 > before[$1] { print $1, $2 - before[$1] }' "$work/before" "$work/after"
	grep -E 'to the verdict|of CPU|Connections' "$work/out"
}

play "as it is" go.mod ''
play "no relays" experiments/relay/steps.toml '/^relays/d'
play "no batches" internal/relay/lane.go 's/len(l.next) == envelope.MaxBatch/true/'
play "watchers are told of the seal" internal/relay/state.go 's/signingWait = time.Second/signingWait = 0/'
play "second rounds wait at the relay" client/node.go 's/if c.only == 0 \&\& /if false \&\& /'
play "keepers send all briefs" client/relay_briefs.go 's/len(r.GetValidator()) > 0/true/'
play "hosts poll for a seal that has come" internal/host/view.go 's/awaited = \[\]int64{e.GetMid/awaited = []int64{e.GetSealAt(), e.GetMid/'
