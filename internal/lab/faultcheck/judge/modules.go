package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// judgeModule checks that the next epoch gets the last settings and module that were ordered, and finds where this one's traps.
func (j *judge) judgeModule(e *epoch, orders map[string]*order) {
	var last *pb.Order
	for _, o := range e.carriedOut(orders) {
		if o.GetParams() != nil {
			last = o.Order
		}
	}
	if last != nil {
		j.expect("module", proto.Equal(e.after.GetParams(), last.GetParams()) && bytes.Equal(e.after.GetModule(), last.GetModule()),
			"epoch %d does not end with the settings and module of %s", e.GetNumber(), last.GetId())
	}
	module := e.before.GetModule()
	if module == nil {
		return
	}
	j.expect("module", e.GetParams().GetPuzzle() == fmt.Sprintf("wasm:%x", sha256.Sum256(module)),
		"epoch %d did not run on the module of its checkpoint", e.GetNumber())
	e.trapsOn = func(uint64) bool { return true }
	if !bytes.Equal(module, wasmtest.Traps()) {
		trap := binary.LittleEndian.Uint64(module[bytes.Index(wasmtest.Mix(), []byte(record.TrapMark)):])
		e.trapsOn = func(unit uint64) bool { return unit == trap }
	}
}

// moduleOutput does in Go what wasmtest's mix.wat does, so that the judge needs no WebAssembly runtime.
func (e *epoch) moduleOutput(job []byte, unit uint64) (output [shortSize]byte) {
	if e.trapsOn(unit) {
		return output
	}
	state := uint64(1)
	mix := func(word uint64) {
		state = (state ^ word) * 0x9e3779b97f4a7c15
		state ^= state >> 32
	}
	for i := 0; i < len(job); i += 8 {
		mix(binary.LittleEndian.Uint64(job[i:]))
	}
	mix(unit)
	for round := e.GetParams().GetCost(); round > 0; round-- {
		mix(uint64(round))
	}
	binary.LittleEndian.PutUint32(output[:], uint32(state))
	return output
}
