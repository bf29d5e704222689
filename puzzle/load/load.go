// Package load makes the puzzle that an epoch's settings name, whether it is built in or a module.
package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// keptModules is how many compiled modules a process keeps. It needs the open epoch's and the next one's, in every class.
const keptModules = 2 * (1 + protocol.MaxClasses)

// A Source returns the module of a kind of puzzle. It need not be trusted.
type Source func(ctx context.Context, kind string) ([]byte, error)

// From returns the source of a module that is at hand.
func From(module []byte) Source {
	return func(context.Context, string) ([]byte, error) { return module, nil }
}

// CheckRules refuses a module that a keeper of the given rules may be unable to load.
func CheckRules(module []byte, rules uint32) error {
	if rules < protocol.Version7 && wasm.IsLong(module) {
		return fmt.Errorf("a module that exports long_unit needs rules 7, and the network has rules %d: upgrade it first", rules)
	}
	return nil
}

// Puzzle returns the puzzle of some settings. It asks the source only for a module that this process has not compiled yet.
func Puzzle(ctx context.Context, params *pb.Params, source Source) (puzzle.Puzzle, error) {
	return compiled.Puzzle(ctx, params, source)
}

// Module returns the compiled module with the given name. It refuses bytes that have another hash.
func Module(ctx context.Context, kind string, source Source) (*wasm.Module, error) {
	return compiled.Module(ctx, kind, source)
}

// Puzzle is the function [Puzzle], with this cache.
func (c *Cache) Puzzle(ctx context.Context, params *pb.Params, source Source) (puzzle.Puzzle, error) {
	if !puzzle.IsModule(params.GetPuzzle()) {
		return puzzle.New(params.GetPuzzle(), params.GetCost())
	}
	module, err := c.Module(ctx, params.GetPuzzle(), source)
	if err != nil {
		return nil, err
	}
	return module.Puzzle(params.GetCost()), nil
}

// Module is the function [Module], with this cache.
func (c *Cache) Module(ctx context.Context, kind string, source Source) (*wasm.Module, error) {
	c = cmp.Or(c, &compiled)
	if module := c.find(kind); module != nil {
		return module, nil
	}
	binary, err := source(ctx, kind)
	if err != nil {
		return nil, err
	}
	if err := protocol.CheckModule(kind, binary); err != nil {
		return nil, err
	}
	// Other callers may wait for the same compilation, so it outlasts this one's context.
	module, err, _ := c.compiling.Do(kind, func() (any, error) { return c.add(context.WithoutCancel(ctx), kind, binary) })
	if err != nil {
		return nil, fmt.Errorf("%s: %w", kind, err)
	}
	return module.(*wasm.Module), nil
}

// compiled is shared by the whole process, which may run thousands of hosts. A name is a hash, so it never goes stale.
var compiled Cache

// Cache holds one machine's compiled modules, and so what it knows of their engines. Nil stands for that of the process.
type Cache struct {
	// Adapt, if set, replaces each module as it is loaded. It is for machines that are played in virtual time.
	Adapt func(*wasm.Module) *wasm.Module

	compiling singleflight.Group
	mu        sync.Mutex
	// entries has the newest first.
	entries []entry
}

type entry struct {
	kind   string
	module *wasm.Module
}

func (c *Cache) find(kind string) *wasm.Module {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.entries, func(e entry) bool { return e.kind == kind }); i >= 0 {
		return c.entries[i].module
	}
	return nil
}

func (c *Cache) add(ctx context.Context, kind string, binary []byte) (*wasm.Module, error) {
	if module := c.find(kind); module != nil {
		return module, nil
	}
	module, err := wasm.Load(ctx, binary)
	if err != nil {
		return nil, err
	}
	if c.Adapt != nil {
		module = c.Adapt(module)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	older := c.entries[:min(len(c.entries), keptModules-1)]
	c.entries = slices.Concat([]entry{{kind, module}}, older)
	return module, nil
}
