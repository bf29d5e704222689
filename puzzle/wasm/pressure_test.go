package wasm_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
)

var layouts = flag.Int("layouts", testmode.Pick(1, 8), "in how many layouts of locals to try each operator")

// setting writes a module around one operator. Its locals are the operands, then one for the result, then others.
type setting struct {
	randomFunction
	operator
	result byte
}

// The parameters of the unit that the settings use: the cost, which is 1, and the index, which is 0.
var (
	oneTurn = []byte{0x03, 0x40, 0x20, 5, 0x41, 1, 0x6b, 0x22, 5, 0x0d, 0, 0x0b}
	ifIndex = []byte{0x20, 4, 0xa7, 0x04, 0x40}
)

func newSetting(c chance, o operator, result byte) *setting {
	plan := &randomPlan{chance: c, types: join(o.operands, []byte{result, tI32})}
	return &setting{randomFunction{randomPlan: plan, variables: join(o.operands, []byte{result})}, o, result}
}

func (*setting) local(op byte, place int) []byte { return join([]byte{op}, number(6+place)) }

func (s *setting) hashOf(place int) []byte {
	return join(s.local(0x20, place), mixIn(s.variables[place]))
}

// compute runs the operator, and sets one of the locals, whose place it returns too.
func (s *setting) compute() (code []byte, to int) {
	for place, valueType := range s.operands {
		get := s.local(0x20, place)
		code = join(code, pick(s.chance, get, get, get, s.plainLoad(valueType)))
	}
	to = pick(s.chance, placesOf(s.variables[:len(s.operands)+1], s.result)...)
	return join(code, s.code, s.local(0x21, to)), to
}

// module fills the locals, runs some code, and outputs the hash.
func (s *setting) module(code []byte) []byte {
	locals, fill := number(len(s.variables)), []byte{}
	for _, valueType := range s.variables {
		locals = append(locals, 1, valueType)
	}
	for _, place := range s.Perm(len(s.variables)) {
		fill = join(fill, s.plainLoad(s.variables[place]), s.local(0x21, place))
	}
	var content []byte
	for len(content) < 2*hashedMemory {
		content = binary.LittleEndian.AppendUint64(content, s.Uint64())
	}
	return module{locals: locals, code: join(fill, code, []byte{0x41, 0, 0x23, hashGlobal, 0x37, 0, 0}), sections: map[byte][]byte{
		globals: join([]byte{2, tI64, 1, 0x42, 1, 0x0b, tV128, 1}, s.constant(tV128), []byte{0x0b}),
		data:    join([]byte{1, 0, 0x41, 0, 0x0b}, sized(content)),
	}}.binary()
}

// inSecondArm runs the operator in the second arm of an if, after a loop that has moved all locals to the stack.
// wazero then fetches the operands into the registers that the first arm has left them in, whatever those hold by now.
func (s *setting) inSecondArm() []byte {
	s.variables = join(s.variables, s.someTypes(pick(s.chance, 0, 0, 2, 4, 30)))
	var firstArm, hashes []byte
	for place := range s.operands {
		firstArm = join(firstArm, pick(s.chance, nil, nil, s.hashOf(place)))
	}
	for _, place := range s.Perm(len(s.variables)) {
		hashes = join(hashes, pick(s.chance, nil, s.hashOf(place), s.hashOf(place), s.hashOf(place)))
	}
	secondArm, to := s.compute()
	return s.module(join(oneTurn, ifIndex, firstArm, []byte{0x05}, secondArm, []byte{0x0b}, s.hashOf(to), hashes))
}

// amongDeadValues runs the operator while the registers hold values that nothing will read, which wazero is slowest
// to give up. It takes some for alive because they have been through a loop, and never frees those that have no use.
func (s *setting) amongDeadValues() []byte {
	first := len(s.variables)
	for _, valueType := range []byte{tI64, tV128} {
		s.variables = join(s.variables, slices.Repeat([]byte{valueType}, pick(s.chance, 10, 13, 14, 15, 16, 28, 32)))
	}
	var lastUses, neverUsed []byte
	for place := first; place < len(s.variables); place++ {
		lastUses = join(lastUses, s.hashOf(place))
		neverUsed = join(neverUsed, s.plainLoad(s.variables[place]), []byte{0x1a})
	}
	code, to := s.compute()
	afterLoop := join(oneTurn, lastUses, []byte{0x02, 0x40, 0x0b}, code)
	inArm := join(ifIndex, []byte{0x05}, afterLoop, []byte{0x0b})
	return s.module(join(pick(s.chance, afterLoop, inArm, join(neverUsed, code)), s.hashOf(to)))
}

// beforeACall runs the operator among live values, and keeps its result over a call, so that wazero must store that.
func (s *setting) beforeACall() []byte {
	first := len(s.variables)
	s.variables = join(s.variables, slices.Repeat([]byte{tI64}, 32))
	code, to := s.compute()
	copyNothing := []byte{0x41, 0, 0x41, 0, 0x41, 0, 0xfc, 10, 0, 0}
	code = join(code, copyNothing, s.hashOf(to))
	for place := first; place < len(s.variables); place++ {
		code = join(code, s.hashOf(place))
	}
	return s.module(code)
}

// everyOperator returns the operators, and also those that can trap or have immediates, by the type of their result.
func everyOperator() map[byte][]operator {
	all := maps.Clone(operators)
	add := func(result byte, code []byte, operands ...byte) {
		all[result] = append(slices.Clip(all[result]), operator{code, operands})
	}
	for op := range byte(4) {
		add(tI32, []byte{0x6d + op}, tI32, tI32)
		add(tI64, []byte{0x7f + op}, tI64, tI64)
		add(tI32, []byte{0xa8 + op}, []byte{tF32, tF64}[op/2])
		add(tI64, []byte{0xae + op}, []byte{tF32, tF64}[op/2])
	}
	for valueType := range operators {
		add(valueType, []byte{0x1b}, valueType, valueType, tI32)
	}
	for _, shape := range laneShapes {
		add(shape.valueType, join(vector(shape.extract), []byte{1}), tV128)
		for lane := range byte(2) {
			add(tV128, join(vector(shape.replace), []byte{lane}), tV128, shape.valueType)
		}
	}
	add(tV128, join(vector(13), []byte{3, 31, 0, 17, 9, 9, 22, 5, 16, 15, 28, 1, 2, 30, 7, 19}), tV128, tV128)
	return all
}

// Without the meter's detours, this finds most of the instructions that they go round.
func TestNoOperatorIsMiscompiled(t *testing.T) {
	t.Parallel()
	for name, build := range map[string]func(*setting) []byte{
		"arm": (*setting).inSecondArm, "dead": (*setting).amongDeadValues, "call": (*setting).beforeACall,
	} {
		for layout := range *layouts {
			t.Run(fmt.Sprint(name, " in layout ", layout), func(t *testing.T) {
				t.Parallel()
				for result, list := range everyOperator() {
					for place, o := range list {
						s := newSetting(chance{rand.New(rand.NewPCG(uint64(layout), uint64(place)))}, o, result)
						compareEngines(t, randomCase{name: fmt.Sprintf("instruction %x", o.code), binary: build(s), jobs: make([]puzzle.Job, 1)}, nil)
					}
				}
			})
		}
	}
}
