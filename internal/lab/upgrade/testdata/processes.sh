# shellcheck shell=bash disable=SC2154,SC2034
# Starts and stops the keepers and hosts of a small network, in a temporary folder. The caller sets assay to a binary.

work=$(mktemp -d)
declare -A pids
keeper_flags=()
declare -A scores=([alice]=1600 [bob]=1200 [carol]=800 [dave]=600 [erin]=300)
export ASSAY_NETWORK=net/network.json ASSAY_OWNER_KEY=net/owner.key

# stop ends the named processes, or all.
stop() {
	local names=("$@")
	((${#names[@]})) || names=("${!pids[@]}")
	for name in "${names[@]}"; do kill -CONT "${pids[$name]}" && kill "${pids[$name]}"; done
	for name in "${names[@]}"; do
		wait "${pids[$name]}" || true
		unset "pids[$name]"
	done
}
trap 'stop; rm -rf "$work"' EXIT

start() {
	local name=$1
	shift
	"$assay" "$@" 2>>"$work/$name.log" &
	pids[$name]=$!
}

start_keepers() {
	for id in "$@"; do start "keeper-$id" keeper --config "net/keeper-$id/keeper.toml" "${keeper_flags[@]}"; done
	await '.number != null'
}

start_host() {
	start "$1" host --dir "net/hosts/$1" --cores 1 --max-score "${2:-${scores[$1]}}"
}

start_hosts() {
	for name in "${!scores[@]}"; do start_host "$name"; done
}

# pack zips files into the folder that the caller has set as out.
pack() {
	local name=$1
	shift
	rm -f "$out/$name.zip"
	zip -q -r -9 -X "$out/$name.zip" "$@"
}

# await waits until the open epoch meets a jq condition.
await() {
	for _ in $(seq 1200); do
		"$assay" status --json 2>/dev/null | jq -e ".ready and (.epoch | $1)" >/dev/null && return
		sleep 0.05
	done
	echo "gave up waiting for $1" >&2
	exit 1
}

# Keepers that start without their seed shares keep the epoch in its brief phases.
hide_shares() {
	stop "${@/#/keeper-}"
	for file in net/keeper-*/keys/{share,handover}*; do
		if [[ -e $file ]]; then mv "$file" "${file%/*}/hidden-${file##*/}"; fi
	done
	start_keepers "$@"
}

return_shares() {
	compgen -G 'net/keeper-1/keys/hidden-*' >/dev/null || return 0
	for file in net/keeper-*/keys/hidden-*; do mv "$file" "${file/hidden-/}"; done
}

# invite has a new keeper wait for the operator, and sets invitation.
invite() {
	start "init-$1" keeper init --dir "net/keeper-$1" "127.0.0.1:$2" >"invitation-$1"
	until invitation=$(grep -oE '[^ ]+@[0-9.:]+' "invitation-$1"); do sleep 0.1; done
}

# settle lets the held epoch run, holds the next, and keeps its export in seen/.
settle() {
	"$assay" release >/dev/null
	"$assay" hold --epoch $(($1 + 1)) >/dev/null
	await ".number == \"$(($1 + 1))\""
	"$assay" export --epoch "$1" --out "seen/epoch-$1" --without-openings >/dev/null
}
