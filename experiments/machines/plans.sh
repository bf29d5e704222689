# shellcheck shell=bash disable=SC2154,SC2034 # Variables are shared with play and machines.sh.
# The faults. "strike NAME" waits until all five keepers are ready and votes flow, and sets leader and followers.

declare -A epochs=([calm]=2 [control]=1 [power]=5 [edges]=4 [network]=4 [disks]=3)

# outage K... leaves machines without power for 2 seconds, or for as many as dark says.
outage() {
	cut_power "$@"
	sleep "${dark:-2}"
	boot "$@"
}

# hold_for SECONDS leaves a partition in place, notes what an operator would see, and ends it.
hold_for() {
	sleep "$1"
	note partition
	heal
}

plan_calm() { strike nothing; }

# The keepers' fsync does nothing, so this run must break a promise.
plan_control() {
	strike flush
	order sync "${all[@]}"
	sleep 3
	strike power-all
	outage "${all[@]}"
}

plan_power() {
	strike power-follower
	dark=10 outage "${followers[0]}"
	strike power-leader
	dark=10 outage "$leader"
	strike power-all
	iops=100 outage "${all[@]}"
	strike power-all-on-slow-disks
	outage "${all[@]}"
	strike wrong-clocks
	order ahead "$leader"
	order behind "${followers[0]}"
	sleep 3
	strike power-all-with-wrong-clocks
	outage "${all[@]}"
}

# Each cut comes as the first keeper logs a step that the others may not have written yet.
plan_edges() {
	local step
	for step in "epoch=1 phase=sealed" "epoch=2 phase=challenge" "epoch=3 phase=work" "epoch=4 phase=validation"; do
		pause=0.02 await "$step" grep -q "$step" logs/keeper-*.log
		mark "power-all at $step"
		iops=100 outage "${all[@]}"
		await "every keeper to be ready again" holds "$ready"
	done
}

plan_network() {
	strike leader-cut-off
	separate "$leader" "${followers[*]}"
	hold_for 5
	strike leader-mute
	block "$leader" "${followers[*]}"
	hold_for 5
	strike leader-deaf
	block "${followers[*]}" "$leader"
	hold_for 5
	strike leader-and-one-cut-off
	separate "$leader ${followers[0]}" "${followers[*]:1}"
	hold_for 5
	strike no-majority
	separate "$leader ${followers[0]}" "${followers[*]:1}"
	separate "${followers[1]}" "${followers[*]:2}"
	hold_for 15
	strike leader-frozen
	signal STOP "$leader"
	sleep 5
	signal CONT "$leader"
}

plan_disks() {
	strike leader-disk-full
	order fill "$leader"
	await "the keeper to stop" exited 1
	note full
	order start "$leader"
	await "the keeper to stop again" exited 2
	order free "$leader"
	order start "$leader"

	strike leader-destroyed
	cut_power "$leader"
	assemble "$leader"
	boot "$leader"

	# Whatever only these two disks held is gone, so this tests "on a majority".
	strike power-all-and-two-destroyed
	cut_power "${all[@]}"
	assemble "$leader"
	assemble "${followers[0]}"
	boot "${all[@]}"
	await "the keepers to ask for a vouch" holds '[.keepers[] | tostring | select(test("vouch"))] | length == 3'
	note "too few disks"
	if vouch "$leader"; then fail "a vouch for an empty disk was accepted"; fi
	for k in "${followers[@]:1}"; do vouch "$k"; done
}

exited() { [ "$(grep -c 'exited with code 1' "logs/keeper-$leader.log")" -ge "$1" ]; }

vouch() { assay vouch --keeper "$1" --operator-key net/operator.key >>logs/status.log 2>&1; }
