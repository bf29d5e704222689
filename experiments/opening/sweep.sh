#!/bin/sh
# Benchmarks the puzzle package with other values of the wide layout's three constants.
# Run it from the repository's root. It leaves the sources alone.
set -eu
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cat >"$scratch/overlay.json" <<JSON
{"Replace": {"puzzle/wide.go": "$scratch/wide.go"}}
JSON

measure() { # node bytes, units a leaf, kept units, benchmarks
	echo "# nodeSize=$1 leafUnits=$2 keptUnits=$3"
	sed "s/wideNodeSize = .*/wideNodeSize = $1/; s/wideLeafUnits = .*/wideLeafUnits = $2/; s/const keptUnits = .*/const keptUnits = $3/" \
		puzzle/wide.go >"$scratch/wide.go"
	go test -overlay "$scratch/overlay.json" -run '^$' -bench "Tree/wide/./$4" -benchtime 200ms -cpu 1 ./puzzle | grep ^Benchmark
}

for node in 32 24 16; do
	for leaf in 1 2 4 8 16; do
		measure $node $leaf 32 'verify'
	done
done
for kept in 2 4 8 16 32 64 256; do
	measure 24 2 $kept '(build|open)'
done
