package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/naive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

const (
	// Modules are ordered so often that every fault comes soon after one is acknowledged.
	modulePause = 2 * time.Second
	// Every score is at least this, and none is near noUnit.
	leastScore, noUnit = 256, 1 << 40
	zerosCheat         = "fake-zeros"
)

// moduleAfter returns the nth module, to follow an epoch. Epoch 2 gets a sound one, 3 one that traps on a unit, 4 one that
// always traps, 5 none, and so on. Every other one has the largest size.
func moduleAfter(epoch, n uint64) []byte {
	mix := [][]byte{wasmtest.Mix(), wasmtest.Largest()}[n%2]
	trapsOn := func(unit uint64) []byte {
		return bytes.Replace(mix, []byte(cast.TrapMark), binary.LittleEndian.AppendUint64(nil, unit), 1)
	}
	turns := [][]byte{nil, trapsOn(noUnit + n), trapsOn(n % leastScore), wasmtest.Traps()}
	return turns[epoch%uint64(len(turns))]
}

// imitate does in Go what one of those modules does, so that the right outputs rest on no WebAssembly engine.
func imitate(module []byte, params *pb.Params) naive.Unit {
	failed := make([]byte, puzzle.ShortSize)
	if bytes.Equal(module, wasmtest.Traps()) {
		return func([]byte, uint64) []byte { return failed }
	}
	trap := trapOf(module)
	return func(job []byte, unit uint64) []byte {
		if unit == trap {
			return failed
		}
		state := uint64(1)
		mix := func(word uint64) {
			state = (state ^ word) * 0x9e3779b97f4a7c15
			state ^= state >> 32
		}
		for word := range slices.Chunk(job, 8) {
			mix(binary.LittleEndian.Uint64(word))
		}
		mix(unit)
		for round := params.GetCost(); round > 0; round-- {
			mix(uint64(round))
		}
		return binary.LittleEndian.AppendUint32(nil, uint32(state))
	}
}

// changeModules orders the next epoch's puzzle again and again. It goes round the check that `assay params` makes.
func (w *watcher) changeModules(ctx, playing context.Context) error {
	if err := w.openAccount(ctx, zerosCheat); err != nil {
		return err
	}
	go repeat(playing, outputsPause, w.claimZeros)
	for n := uint64(0); client.Pause(playing, modulePause, nil) == nil; n++ {
		open, _ := w.view.latest()
		order := &pb.Order{Id: fmt.Sprint("module-", n), Params: proto.CloneOf(open.GetParams()), Module: moduleAfter(open.GetNumber(), n)}
		order.Params.Puzzle = "sha256-chain"
		if order.GetModule() != nil {
			order.Params.Puzzle = puzzle.ModuleKind(order.GetModule())
			w.noteIfBroken(order)
		}
		if err := w.sendUntilAnswered(ctx, &w.operator, w.dated(order)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// noteIfBroken records that an order's module fails on a unit that every host does.
func (w *watcher) noteIfBroken(order *pb.Order) {
	if module := order.GetModule(); bytes.Equal(module, wasmtest.Traps()) || trapOf(module) < leastScore {
		fault := &history.Fault{What: "a broken module is ordered", BrokenPuzzle: order.GetParams().GetPuzzle()}
		w.calls.Write(&history.Event{AtUs: w.calls.Now(), Kind: &history.Event_Fault{Fault: fault}})
	}
}

// trapOf returns the one unit on which a module traps.
func trapOf(module []byte) uint64 {
	return binary.LittleEndian.Uint64(module[bytes.Index(wasmtest.Mix(), []byte(cast.TrapMark)):])
}

// claimZeros claims and opens the outputs of a module that always traps, which `assay host` would never do.
func (w *watcher) claimZeros(ctx context.Context) {
	open, _ := w.view.latest()
	cheat, c := w.signer(zerosCheat, nil), w.roaming.Share(client.Options{Observe: w.calls.NotePost})
	salt := puzzle.NewSalt(cheat.Network, open.GetNumber(), cheat.Public())
	tree := puzzle.Compact.NewTree(salt, make([]byte, leastScore*puzzle.OutputSize))
	if open.GetPhase() == pb.Phase_PHASE_WORK {
		claim := &pb.Claim{Epoch: open.GetNumber(), Challenge: open.GetChallenge(), Score: leastScore, Root: tree.Root()}
		_, _ = c.PostClaim(ctx, &pb.PostClaimRequest{Claim: cheat.Claim(claim)})
	} else if seal := open.GetSeal().GetId(); seal != nil {
		opening := &pb.Opening{Epoch: open.GetNumber(), SealId: seal, Score: leastScore, Root: tree.Root()}
		opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(seal, cheat.Public(), leastScore))
		_, _ = c.PostOpening(ctx, &pb.PostOpeningRequest{Opening: cheat.Opening(opening)})
	}
}
