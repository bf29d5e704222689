#!/bin/sh
# Prints the time of one hash of the puzzle at cost 1,024, on one thread and with every thread busy.
# Run it from the repository's root. The floors in journal/one-machine.md come from the second figure.
set -eu
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
go test -c -o "$folder/puzzle.test" ./puzzle

for threads in 1 "$(nproc)"; do
	seq "$threads" |
		xargs -P "$threads" -I{} "$folder/puzzle.test" -test.run '^$' -test.bench 'Compute$/cost=1024' -test.cpu 1 -test.benchtime 2s |
		awk '$NF == "ns/hash" { rate += 1 / $(NF - 1); n++ } END { printf "%d threads: %.2f ns a hash on each\n", n, n / rate }'
done
