#!/usr/bin/env bash
# Plays scenarios, and checks that `assay audit` and the second verifier both agree with the network.
# Each compares every fact of the exports with its own recount. The outcomes are then counted
# against what the run's observer received. With no arguments it plays the three large scenarios.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
[ $# -gt 0 ] || set -- "$root"/scenarios/{kestrel,silent,cartel}.toml

work=$(mktemp -d)
trap 'echo "The files are kept in $work" >&2' EXIT
go build -C "$root" -o "$work/assay" ./cmd/assay
(cd "$root/verifier" && npm ci --silent)

for scenario in "$@"; do
  echo "== $scenario"
  run="$work/run"
  "$work/assay" run "$scenario" --report "$work/report.json" --dir "$run" >"$work/run.log" 2>&1
  "$work/assay" audit "$run/exports" --network "$run/network.json"
  node "$root/verifier/dist/src/main.js" "$run/exports" --network "$run/network.json" --json >"$work/recount.json"
  node - "$work/report.json" "$work/recount.json" <<'JS'
const assert = require("node:assert/strict");
const [seen, recounted] = process.argv.slice(2).map((file) => require(file).epochs);
assert.equal(recounted.length, seen.length);
recounted.forEach(({ epoch, outcomes }, i) => {
  for (const [name, count] of Object.entries(outcomes)) assert.equal(count, seen[i].honest[name] + seen[i].fake[name], name);
  console.log(`Epoch ${epoch}: the second verifier agrees with the export and the observer:`, JSON.stringify(outcomes));
});
JS
  rm -r "$run"
done
trap - EXIT
rm -r "$work"
