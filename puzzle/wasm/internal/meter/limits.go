// Package meter reads a WebAssembly module, refuses what a benchmark may not
// do, and rewrites the rest so that it counts its steps, bounds its stack, and
// has the same NaNs on every processor. docs/protocol-modules.md is its
// specification.
//
// It does not check types. The runtime does that, on [Module.Plain].
package meter

// The limits on a unit. They decide outputs, so they can never change.
const (
	// MaxSteps is the most steps.
	MaxSteps = 1_000_000_000
	// MaxLongSteps takes its place in a module that exports [ExportLongUnit].
	MaxLongSteps = 10_000_000_000
	// MaxPages is the most memory, in pages of 64 KiB.
	MaxPages = 1024
	// PageSize is the bytes of one page.
	PageSize = 64 << 10
	// MaxStack bounds the sum of the sizes of all live frames.
	MaxStack = 1 << 19
	// frameBase is added to each frame's size, for what any call keeps on the stack.
	frameBase = 64
	// MostCalls is more than can be under way at once.
	MostCalls = MaxStack / frameBase
	// BytesPerStepShift makes a step of each 8 bytes that a bulk instruction writes.
	BytesPerStepShift = 3
)

// The limits on a module. They bound the time and memory of compiling it and
// of making an instance, and are within those of JavaScript engines.
const (
	maxFunctions = 4096
	maxTypes     = 1024
	maxGlobals   = 256
	maxTableSize = 4096
	maxSegments  = 1024
	maxExports   = 4096
	maxParams    = 64
	maxLocals    = 4096
	maxTargets   = 4096
	// A compiler takes up to 10 KB for each instruction of the function that it is working on.
	maxInstructions         = 1 << 18
	maxFunctionInstructions = 1 << 15
	// maxComplexity bounds the sum over all functions of size times branches.
	// A compiler tracks each value through each branch, so its work grows with that product.
	maxComplexity = 1 << 25
	// variableSize is what a local or global adds to that size. It may need merging at every branch.
	variableSize = 32
)

// The further limits on a new module. wazero's work on a function grows faster than its complexity.
const (
	maxNewLocals = 1024
	maxNesting   = 1024
	// The merges of a function are its variables times its branches, each of which counts once more for each loop around it.
	maxFunctionMerges = 1 << 17
	maxMerges         = 1 << 18
)

// ExportLongUnit is what a module exports in place of [ExportUnit] to have more steps.
// Releases before version 7 refuse such a module, where they would otherwise give other outputs.
const ExportLongUnit = "long_unit"

// The names under which the rewritten module imports and exports.
const (
	// ImportModule and ImportRefuel name a function from i64 to i64. The module calls it with its
	// fuel whenever that falls below zero, and goes on with the fuel that it returns.
	ImportModule = "assay"
	ImportRefuel = "refuel"

	ExportUnit   = "unit"
	ExportMemory = "memory"
	// ExportStart is the module's start function, if it has one. Making an instance does not run it.
	ExportStart = "start"
	// ExportFuel is an i64 global that starts at zero, and falls by one for each step.
	ExportFuel = "fuel"
	// ExportStack is an i32 global. It must be zero when a function is called
	// from outside, and is above MaxStack after a trap for want of stack.
	ExportStack = "stack"
)
