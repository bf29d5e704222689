package recordsim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const tickMs = second / consensus.TicksASecond

// logOptions are small, so that short schedules fill segments and read past the cache.
var logOptions = wal.Options{SegmentBytes: 16 << 10, CacheBytes: 2 << 10, PageBytes: sectorBytes}

const sectorBytes = 64

// keeper is a computer with a disk and a clock. The liar has several.
type keeper struct {
	id   uint64
	disk *memdisk.Disk
	// keys is the key folder, which has the floor. It is kept when the disk is wiped or put back.
	keys *memdisk.Disk
	// file has the keepers of its network file, from when its whole machine is put back until it has rejoined.
	// oldSince is then as since in that image.
	file     set
	oldSince int
	// process is nil while the keeper is down.
	*process
	// face is nil for a sound keeper.
	face *face

	skewMs, driftPPM int64
	// A write, the applying of an entry and a snapshot's transfer take this long.
	writeMs, applyMs, transferMs int64
	// No write ends while the disk hangs, and no entry is applied while the Machine does.
	diskHangs, machineHangs bool
	// heavyMs is how long it is busy after it has applied the item "heavy".
	heavyMs int64
	// storesNoProofs is what it answers to ProofsStalled.
	storesNoProofs bool
	// blocksChanges is set if it takes no step to change the keepers.
	blocksChanges bool
	// named are those whom it has caught signing two histories.
	named []uint64
	// refusal, if set, is how transfers end.
	refusal error

	// copies are earlier states of its disk.
	copies []*memdisk.Disk
	// isOld is set from a rollback until the keeper has rejoined.
	isOld bool
	// ended is where the old disk ended, and forgotten the latest generation that there was when it was put back.
	ended     consensus.DiskEnd
	forgotten uint64
	// halt is why it has stopped for good, if it has.
	halt error
	word word
	led  tenure
}

// process is one run of a keeper.
type process struct {
	*engine.Node
	log     *wal.Log
	machine *machine

	paused bool
	// backlog is what has come during a pause.
	backlog []func()
	// writing is under way, and unwritten waits for it.
	writing, unwritten []engine.Write
	unapplied          []engine.Task
	reads              []read
	readsDone          uint64
	// allowed is the order that the node was last told to carry out.
	allowed *order
	seen    seen
	// laterVoters are those of an order that it has heard of, and not applied.
	laterVoters []uint64
}

func (k *keeper) isRunning() bool { return k.process != nil && !k.paused }

func (k *keeper) String() string {
	if k.face != nil {
		return fmt.Sprintf("twin %d%c", k.id, 'a'+k.face.number)
	}
	return fmt.Sprint("keeper ", k.id)
}

// foundedDisk returns a founder's disk before its first start.
func (w *world) foundedDisk() *memdisk.Disk {
	disk := memdisk.New()
	log, err := wal.Open(disk, logOptions)
	if err == nil {
		err = engine.Bootstrap(log, w.history.origin.order.Voters)
	}
	if err != nil {
		w.breaks(NoSoundKeeperHalts, "a record cannot be founded: %v", err)
	}
	disk.Kill()
	return disk
}

func (w *world) addKeeper(id uint64, disk *memdisk.Disk) *keeper {
	k := &keeper{id: id, disk: disk, keys: memdisk.New(), copies: []*memdisk.Disk{disk.Clone()}}
	w.keepers = append(w.keepers, k)
	w.start(k)
	return k
}

// start starts a keeper that is down.
func (w *world) start(k *keeper) {
	if k.process != nil || k.halt != nil {
		return
	}
	log, err := wal.Open(k.disk, logOptions)
	p := &process{log: log, machine: &machine{world: w, keeper: k, state: w.history.origin}}
	if err == nil {
		p.Node, err = engine.NewNode(w.configure(k, log))
	}
	if err != nil {
		w.noteHalt(k, err)
		return
	}
	k.process = p
	w.tracef("%v starts, standing %d", k, p.Standing())
	w.checkMemory(k)
	w.checkDiskEnd(k)
	var tick func()
	tick = func() {
		p.Tick()
		w.later(k, tickMs, tick)
	}
	w.later(k, w.rand.Int64N(tickMs), tick)
	if k.face == nil {
		w.keepAskingForRosters(k)
	}
}

// keepAskingForRosters does as package members: a keeper that is not up to date asks those that it hears for the last signed roster.
func (w *world) keepAskingForRosters(k *keeper) {
	w.later(k, second, func() {
		k.laterVoters = nil
		status, latest := k.Status(), k.machine.state.order
		for _, other := range w.running() {
			theirs := other.machine.state.order
			answers := slices.Contains(status.Live, other.id) && !w.net.deaf[other.id].has(k.id)
			if answers && theirs.number > latest.number {
				latest = theirs
			}
		}
		isUpToDate := status.Leader != 0 && !status.Recovering && !status.Lagging
		if !isUpToDate && latest != k.machine.state.order && slices.Contains(latest.Voters, k.id) {
			k.laterVoters = latest.Voters
		}
		w.keepAskingForRosters(k)
	})
}

func (w *world) configure(k *keeper, log *wal.Log) engine.NodeConfig {
	named := cmp.Or(k.file, w.presentFile(k))
	cfg := engine.NodeConfig{ID: k.id, Members: named.ids(), Keys: consensustest.Keys(k.id), Log: log, Data: k.disk, Thin: func() bool { return w.net.isThin }}
	if k.face == nil { // the liar minds no floor
		cfg.Floor = consensus.File{Dir: k.keys, Name: "floor"}
	}
	cfg.LaterVoters = func() []uint64 {
		if k.process == nil {
			return nil
		}
		return k.laterVoters
	}
	if k.file != 0 {
		cfg.LaterVoters = func() []uint64 { return w.presentFile(k).ids() }
	}
	startedMs := w.nowMs * int64(btoi(k.face == nil)) // twins share a monotonic clock too
	cfg.Clock = func() (wallMs, monoMs int64) {
		passedMs := w.nowMs + w.nowMs*k.driftPPM/1e6
		return startMs + passedMs + k.skewMs, passedMs - startedMs
	}
	cfg.Forkers, cfg.ProofsStalled = k.named, func() bool { return k.storesNoProofs }
	if k.face == nil { // twins share a seed, and so pass for one run
		binary.BigEndian.PutUint64(cfg.Seed[:], w.rand.Uint64())
		cfg.OnFork = func(accused uint64, _ string) {
			k.named = append(k.named, accused)
			w.checkAccusation(k, accused)
		}
	}
	if w.trace != nil {
		cfg.Logger = slog.New(tracer{w, k})
	}
	return cfg
}

func (w *world) presentFile(k *keeper) set {
	return setOf(w.history.latest().order.Voters...) | setOf(k.id)
}

// tracer puts a node's log lines into the trace.
type tracer struct {
	*world
	keeper *keeper
}

func (tracer) Enabled(context.Context, slog.Level) bool { return true }
func (t tracer) WithAttrs([]slog.Attr) slog.Handler     { return t }
func (t tracer) WithGroup(string) slog.Handler          { return t }

func (t tracer) Handle(_ context.Context, r slog.Record) error {
	t.tracef("  %v: %s %.120v", t.keeper, r.Message, slices.Collect(r.Attrs))
	return nil
}

// kill ends the process. What it has written stays, synced or not.
func (w *world) kill(k *keeper) {
	w.interruptWrite(k)
	k.disk.Kill()
	k.keys.Kill()
}

// cutPower also loses or tears what was not synced.
func (w *world) cutPower(k *keeper) {
	w.interruptWrite(k)
	k.disk.Crash(w.rand)
	k.keys.Crash(nil)
}

func (w *world) interruptWrite(k *keeper) {
	const mostSteps = 8
	if k.process != nil && len(k.writing) > 0 {
		k.disk.TearSectors(pick(w, 0, sectorBytes))
		steps := w.rand.IntN(mostSteps)
		k.disk.StopAfter(steps)
		k.keys.StopAfter(steps)
		if engine.Persist(k.log, k.writing) != nil {
			w.note("fault: write cut short", k)
		}
	}
	k.process = nil
}

// replaceDisk stops a keeper, and gives it another disk.
func (w *world) replaceDisk(k *keeper, disk *memdisk.Disk) {
	k.process, k.disk, k.word, k.named = nil, disk, word{}, nil
}

func (w *world) resume(k *keeper) {
	p := k.process
	if p == nil {
		return
	}
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, input := range backlog {
		w.give(k, p, input)
	}
}

// later gives the keeper's present process an input after a delay.
func (w *world) later(k *keeper, delayMs int64, input func()) {
	p := k.process
	w.after(delayMs, func() { w.give(k, p, input) })
}

// give has a process take an input, unless it has ended, and does the work that results.
func (w *world) give(k *keeper, p *process, input func()) {
	switch {
	case p == nil || k.process != p:
	case p.paused:
		p.backlog = append(p.backlog, input)
	default:
		input()
		if k.process == p {
			w.work(k)
		}
	}
}

func (w *world) work(k *keeper) {
	p := k.process
	out, err := p.Output()
	if err != nil {
		w.noteHalt(k, err)
		return
	}
	for _, m := range out.Messages {
		w.observe(k, m)
		w.emit(k, m)
	}
	if k.face == nil {
		w.checkBeliefs(k)
		w.checkReads(k, out)
		if p.Standing() == engine.Current {
			k.isOld, k.file = false, 0
		}
	}
	p.unwritten = append(p.unwritten, out.Writes...)
	w.startWriting(k)
	if isIdle := len(p.unapplied) == 0; len(out.Tasks) > 0 {
		p.unapplied = append(p.unapplied, out.Tasks...)
		if isIdle {
			w.startApplying(k)
		}
	}
	if t := out.Transfer; t != nil {
		w.later(k, k.transferMs, func() { p.Transferred(t, t.Run(context.Background(), p.machine)) })
	}
}

func (w *world) startWriting(k *keeper) {
	p := k.process
	if len(p.writing) > 0 || len(p.unwritten) == 0 {
		return
	}
	p.writing, p.unwritten = p.unwritten, nil
	w.unlessHung(k, k.writeMs, &k.diskHangs, func() {
		writes := p.writing
		p.writing = nil
		if err := engine.Persist(p.log, writes); err != nil {
			w.noteHalt(k, err)
			return
		}
		p.Written(writes)
	})
}

// unlessHung is later for work that waits for as long as something hangs.
func (w *world) unlessHung(k *keeper, delayMs int64, hangs *bool, input func()) {
	w.later(k, delayMs, func() {
		if *hangs {
			w.unlessHung(k, tickMs, hangs, input)
		} else {
			input()
		}
	})
}

func (w *world) startApplying(k *keeper) {
	p := k.process
	w.unlessHung(k, k.applyMs, &k.machineHangs, func() {
		before := p.machine.state
		err := p.unapplied[0].Run(p.machine)
		switch after := p.machine.state; {
		case err != nil:
			w.noteHalt(k, err)
		case after != before && after.item == "heavy":
			w.later(k, k.heavyMs, func() { w.finishApplying(k) })
		default:
			w.finishApplying(k)
		}
	})
}

func (w *world) finishApplying(k *keeper) {
	p := k.process
	p.Applied(p.unapplied[0])
	p.unapplied = p.unapplied[1:]
	if wanted := p.machine.state.order; wanted != p.allowed && !k.blocksChanges {
		p.allowed = wanted
		_, _ = p.ChangeMembers(wanted.Members) // every order is well formed
	}
	if len(p.unapplied) > 0 {
		w.startApplying(k)
	}
}

func (w *world) noteHalt(k *keeper, reason error) {
	w.tracef("%v halts: %v", k, reason)
	k.process = nil
	k.disk.Kill()
	if k.face != nil {
		return
	}
	k.halt = reason
	if errors.Is(reason, engine.ErrForked) {
		w.note("halt on two histories", k)
	}
	w.checkHalt(k)
}

// lastStored returns the index of the last entry that has been written to the log.
func (p *process) lastStored() uint64 {
	index, _ := p.log.LastIndex() // it cannot fail
	return index
}
