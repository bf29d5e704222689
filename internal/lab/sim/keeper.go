package sim

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// damage is what has happened to a disk since its keeper last caught up.
type damage int

const (
	intact damage = iota
	wiped
	rolledBack
)

// keeper is a machine, which outlives the processes that run on it.
type keeper struct {
	w  *world
	id uint64
	// inUse is false until a keeper joins, and once it is switched off for good.
	inUse   bool
	process *process // nil while it is down
	// newestRules is as in core.Config.
	newestRules uint32

	disk    *memdisk.Disk
	log     *wal.Log // as last opened
	backups []*memdisk.Disk
	// attestations are lost with any damage.
	attestations []byte
	damage       damage
	// lostProofs lasts from damage until the keeper has its proofs again, and everDamaged for good.
	lostProofs, everDamaged bool
	// hadLeftRaft is set once it has, whatever becomes of that disk.
	hadLeftRaft bool
	// failing is set while the disk is meant to give errors.
	failing bool
	syncMax time.Duration
	// slowSync is added to every sync.
	slowSync  time.Duration
	skewMs    int64
	hungUntil hangs
}

const usualSync = 4 * time.Millisecond

func (w *world) newKeeper(id uint64) (*keeper, error) {
	k := &keeper{w: w, id: id, disk: memdisk.New(), inUse: slices.Contains(w.founders, id), syncMax: usualSync}
	k.skewMs = w.rand.Int64N(2*clockSlackMs) - clockSlackMs
	if !k.inUse {
		return k, nil
	}
	if err := k.openLog(); err != nil {
		return nil, err
	}
	return k, setup.BootstrapLog(k.log, w.genesis)
}

func (k *keeper) openLog() error {
	folder, err := k.disk.Sub("log")
	if err != nil {
		return err
	}
	// Small sizes make segments roll over and reads miss the cache.
	log, err := wal.Open(folder, wal.Options{SegmentBytes: 16 << 10, CacheBytes: 8 << 10, PageBytes: 64})
	if err == nil {
		k.log = log
	}
	return err
}

// start does nothing to a keeper that is running or not in use.
func (k *keeper) start() {
	if k.process != nil || !k.inUse {
		return
	}
	k.w.note("start", k.id)
	p := &process{keeper: k, started: k.w.now, release: k.newestRules}
	k.process = p
	if err := p.open(); err != nil {
		p.halt(err)
		return
	}
	p.do(p.tick)
}

func (p *process) open() error {
	w := p.w
	if err := p.openLog(); err != nil {
		return err
	}
	folder, err := p.disk.Sub("archive")
	if err != nil {
		return err
	}
	if p.archive, err = archive.Open(folder); err != nil {
		return err
	}
	if err := p.openProofs(); err != nil {
		return err
	}
	p.core, err = core.New(core.Config{
		ID: p.id, Network: w.network, Genesis: w.genesis, Archive: p.archive, KeepOpenings: w.keepOpenings, Proofs: p.proofs,
		Signer: p.signer(), Skipped: p.checkBlame, NewestRules: p.release, NotesWait: p.logNotesSoon, Applied: p.checkBulletin,
		Combine: ledgertest.Combine, Sign: sign, Prepared: func(*pb.Roster) bool { return true }, FirstNonce: w.rand.Uint64(),
	})
	if err != nil {
		return err
	}
	members := slices.Concat(w.founders, w.operator.members, []uint64{p.id})
	slices.Sort(members)
	config := replica.NodeConfig{
		ID: p.id, Members: slices.Compact(members), Keys: consensustest.Keys(p.id), Log: p.log, ProofsStalled: p.proofs.Stalled, Logger: p.logger(),
		LaterVoters: p.laterVoters, Attestations: p.attestations, Ended: p.core.HasLeftRaft,
		Clock: p.clock,
	}
	binary.BigEndian.PutUint64(config.Seed[:], w.rand.Uint64())
	p.node, err = p.newNode(config)
	return err
}

func (p *process) clock() (wallMs, monoMs int64) {
	return p.w.trueMs() + p.w.fastMs + p.skewMs, (p.w.now - p.started).Milliseconds()
}

func (k *keeper) logger() *slog.Logger {
	if k.w.trace == nil {
		return nil
	}
	virtualTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, k.w.now.Truncate(time.Millisecond))
		}
		return a
	}
	return slog.New(slog.NewTextHandler(k.w.trace, &slog.HandlerOptions{ReplaceAttr: virtualTime})).With("keeper", k.id)
}

// stop ends the process, and perhaps cuts the power too. The keeper is
// started again after a while.
func (k *keeper) stop(powerCut bool, downtime time.Duration) {
	k.process = nil
	if powerCut {
		k.disk.Crash(k.w.rand)
	} else {
		k.disk.Kill()
	}
	k.disk.SetFull(false)
	k.disk.SetFailSync(false)
	k.failing = false
	k.w.after(downtime, k.start)
}

// halt is a process giving up, which only a failing disk excuses.
func (p *process) halt(reason error) {
	if p.process != p || p.haltsAsOutdated(reason) {
		return
	}
	if !p.failing {
		p.w.fail("halt", "keeper %d halted on a sound disk: %v", p.id, reason)
	}
	p.w.note("halt", p.id, reason)
	p.stop(p.w.chance(0.6), p.w.span())
}
