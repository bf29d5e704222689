#!/bin/bash
# Play a scenario with play.py, all parts on this machine, and print the figures.
#   one-machine.sh ASSAY SCENARIO NEW-FOLDER [play.py's flags]
set -eu
here=$(dirname "$(readlink -f "$0")") assay=$(readlink -f "$1") out=$(readlink -m "$3")
until port=$((RANDOM % 200 * 50 + 20000)) && [ -z "$(ss -Hltn "sport >= :$port and sport < :$((port + 50))")" ]; do :; done
keepers=$(seq -s, -f 127.0.0.1:%.0f $port 10 $((port + 40)))
processes=$("$assay" stage prepare "$2" --dir "$out/net" --keeper "$keepers" 2>&1 | grep -c ' swarm ')
cp -r "$out/net" "$out/hosts"
cp -r "$out/net" "$out/observer"
play() { python3 "$here/play.py" --assay "$assay" --machines 127.0.0.1 --processes "$processes" "$@"; }
for i in 0 1 2 3 4; do
	GOMAXPROCS=8 play keeper --dir "$out/net" --out "$out/k$i" --index $i "${@:4}" &
done
GOMAXPROCS=1 play hosts --dir "$out/hosts" --out "$out/h" "${@:4}" 2>/dev/null &
play observer --dir "$out/observer" --out "$out/o" "${@:4}"
wait
rm -r "$out/net" "$out/hosts" "$out/observer"
python3 "$here/sum.py" "$out"/k?/marks.json
