# shellcheck shell=bash disable=SC2154 # kit is set by play.
# Five emulated machines on one bridge, and what can be done to them. Each function takes keepers' numbers.

subnet=10.99.0
program=assay # what a machine runs from its next boot
iops=0        # its disk's cap from its next boot; 0 is none
declare -a qemu generation
# The guests read this machine's cycle counter, and cannot measure its rate while it is busy.
tsc="tsc=reliable tsc_early_khz=$(dmesg | awk '/tsc: Detected/ && !seen++ { print $(NF-2) * 1000 }')"

wire() {
	ip link set lo up
	ip link add lan type bridge
	ip address add $subnet.100/24 dev lan
	ip link set lan up
	for k; do
		ip tuntap add "k$k" mode tap
		ip link set "k$k" master lan up
		mkfifo "orders-$k".{in,out}
	done
	nft add table bridge faults
	nft add chain bridge faults links '{ type filter hook forward priority 0; }'
}

# assemble K [FOLDER] makes a machine with a new network card and a new disk, which holds a copy of FOLDER.
assemble() {
	generation[$1]=$((${generation[$1]:-0} + 1))
	rm -f "disk-$1"
	mkfs.ext4 -q -m 0 -b 4096 -E lazy_itable_init=0 ${2:+-d "$2"} "disk-$1" 1G >/dev/null
}

# The image is the platter: it keeps what the guest wrote out, and nothing that was still in the guest's memory.
boot() {
	for k; do
		setsid qemu-system-x86_64 -accel tcg,thread=multi -cpu max -smp 2 -m 1024 -nodefaults -display none -no-reboot \
			-kernel "$kit/vmlinuz" -initrd initramfs \
			-append "console=ttyS0 quiet $tsc no_timer_check cryptomgr.notests mitigations=off panic=-1 id=$k address=$subnet.$k/24 program=$program" \
			-drive "file=disk-$k,format=raw,if=virtio,cache=unsafe,throttling.iops-total=$iops" \
			-netdev "tap,id=lan,ifname=k$k,script=no,downscript=no" \
			-device "virtio-net-pci,netdev=lan,romfile=,mac=52:54:00:00:0${generation[k]}:0$k" \
			-serial stdio -serial "pipe:orders-$k" </dev/null >>"logs/keeper-$k.log" 2>&1 &
		qemu[k]=$!
	done
}

# signal NAME K... reaches all the machines in one call, so that they fail together.
signal() {
	local pids=()
	for k in "${@:2}"; do pids+=("${qemu[k]}"); done
	kill -s "$1" "${pids[@]}"
}

cut_power() {
	signal KILL "$@"
	for k; do
		wait "${qemu[k]}" || true
		echo "machine: power cut at $(date +%T.%3N)" >>"logs/keeper-$k.log"
	done
} 2>/dev/null

# order WORD K... is carried out by init.
order() {
	for k in "${@:2}"; do echo "$1" >"orders-$k.in"; done
}

# block FROM TO drops what one list of keepers sends to another. Hosts still reach them all.
block() {
	for from in $1; do
		for to in $2; do
			nft add rule bridge faults links iifname "k$from" oifname "k$to" counter drop
		done
	done
}

separate() {
	block "$1" "$2"
	block "$2" "$1"
}

heal() {
	nft list chain bridge faults links >>logs/dropped.log
	nft flush chain bridge faults links
}
