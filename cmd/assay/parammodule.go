package main

import (
	"context"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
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

// tryModule refuses settings whose module is not valid, or is no use at their cost.
func tryModule(ctx context.Context, p *pb.Params, binary []byte) error {
	if !puzzle.IsModule(p.GetPuzzle()) {
		return nil
	}
	module, err := load.Module(ctx, p.GetPuzzle(), load.From(binary))
	if err == nil {
		err = module.Try(ctx, p.GetCost())
	}
	if err != nil {
		return fmt.Errorf("--puzzle: %w; `assay puzzle check` says more", err)
	}
	return nil
}
