// Package puzzlecheck tries a benchmark before a network uses it, and works out its settings.
package puzzlecheck

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"kestrelgrid.example/assay/puzzle/wasm"
)

// Options say what to try, and for what network.
type Options struct {
	// Cost is the cost to try. With 0, it is the one at which a unit takes about a millisecond.
	Cost uint32
	// Work is the length of the work phase. The other windows are taken to have their default length.
	Work time.Duration
	// NetworkCores is how many cores like this machine's all hosts have together.
	NetworkCores uint32
	// Hosts is how many there are. With 0, half of the cores are a host each.
	Hosts uint32
	// Runner, if set, is a program to try against the module, with its arguments.
	Runner []string
}

// Report is what was found. It ends at the first problem, and the later parts are then absent.
type Report struct {
	// Problem is why the module or its runner should not be used. It is empty if they can be.
	Problem string `json:"problem,omitempty"`
	Hash    string `json:"sha256,omitempty"`
	Bytes   int    `json:"bytes,omitempty"`
	// Valid is set if keepers and hosts would load the module.
	Valid bool `json:"valid"`
	// Sound is set if no unit failed, and outputs depend on the job and the unit's number.
	Sound bool `json:"sound"`
	// Repeatable is set if units gave the same outputs and steps again, and in an interpreter.
	Repeatable bool `json:"repeatable"`
	// Unit is one unit at the cost that was tried, and Growth has some other costs too.
	Unit   Timing   `json:"unit,omitzero"`
	Growth []Timing `json:"growth,omitempty"`
	// SampleSeconds is what that unit takes as a bonded sample, which two engines must confirm.
	SampleSeconds float64 `json:"sample_seconds,omitempty"`
	// Tried is how many units were run at that cost.
	Tried  int       `json:"units_tried,omitempty"`
	Runner *Speedup  `json:"runner,omitempty"`
	Advice *Settings `json:"settings,omitempty"`
	// Warnings are what the author should know about a module that can be used.
	Warnings []string `json:"warnings,omitempty"`
}

// Check tries a module. It returns an error only if ctx ends.
func Check(ctx context.Context, binary []byte, options Options) (Report, error) {
	var r Report
	if len(binary) <= wasm.MaxSize {
		hash := sha256.Sum256(binary)
		r.Hash, r.Bytes = hex.EncodeToString(hash[:]), len(binary)
	}
	if err := r.fill(ctx, binary, options); err != nil {
		r.Problem = err.Error()
	}
	return r, ctx.Err()
}

func (r *Report) fill(ctx context.Context, binary []byte, options Options) error {
	if err := wasm.Admit(binary); err != nil {
		return err
	}
	module, err := wasm.Load(ctx, binary)
	if err != nil {
		return err
	}
	r.Valid = true
	if why := module.Uncompiled(); why != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The times are an interpreter's, so do not use these settings: %v.", why))
	}

	if err := r.measure(ctx, module, options.Cost); err != nil {
		return err
	}
	cost := r.Unit.Cost
	if err := module.Try(ctx, cost); err != nil {
		return err
	}
	results, err := runMany(ctx, module, r.Unit)
	if err != nil {
		return err
	}
	r.Tried = len(results)
	if err := checkOutputs(results, cost); err != nil {
		return err
	}
	r.Sound = true

	if err := repeat(ctx, module, cost, results); err != nil {
		return err
	}
	r.Repeatable = true

	if options.Runner != nil {
		r.Runner, err = tryRunner(ctx, options.Runner, module, r.Unit, results)
		if err != nil {
			return err
		}
	}
	r.Advice = Advise(r.Unit, r.SampleSeconds, r.Runner, options)
	r.warn(results)
	r.warnOfTrials(options)
	return nil
}
