package main

import (
	"context"
	"fmt"
	"io"

	"kestrelgrid.example/assay/internal/operator/puzzlecheck"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// chooseModule returns the module of settings that a command line has changed, or nil if their puzzle is built in.
// If they name a file, they get its hash in its place. Otherwise the module comes from the source.
func chooseModule(ctx context.Context, p *pb.Params, source load.Source) ([]byte, error) {
	switch {
	case load.IsFile(p.GetPuzzle()):
		module, err := load.ReadFile(p.GetPuzzle())
		p.Puzzle = puzzle.ModuleKind(module)
		return module, err
	case puzzle.IsModule(p.GetPuzzle()):
		return source(ctx, p.GetPuzzle())
	}
	return nil, nil
}

// tryModule refuses settings whose module is not valid, or is no use at their cost. One that is new to the network must be quick to compile too.
func tryModule(ctx context.Context, stderr io.Writer, p *pb.Params, binary []byte, isNew bool) error {
	if !puzzle.IsModule(p.GetPuzzle()) {
		return nil
	}
	if err := protocol.CheckModule(p.GetPuzzle(), binary); err != nil {
		return err
	}
	if err := wasm.Admit(binary); err != nil && isNew {
		return err
	}
	module, err := wasm.Load(ctx, binary)
	if err != nil {
		return err
	}
	if err := module.Try(ctx, p.GetCost()); err != nil {
		return err
	}
	warning, err := puzzlecheck.WindowWarning(ctx, module, p)
	if warning != "" {
		fmt.Fprintln(stderr, "Warning:", warning)
	}
	return err
}
