// Package interpret runs a module's units with no generated code, as a second opinion on wazero's compiler.
//
// It shares only the reading of the file with that: it runs the module's own code and not the metered one,
// and counts steps and the stack itself. Each function is first translated to instructions on numbered
// slots. Each is defined in Go, and on amd64 the common ones also have a [link]. It needs a little-endian processor.
package interpret

import (
	"context"
	"errors"
	"slices"
	"unsafe"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// Trap is why WebAssembly has ended a unit.
type Trap string

func (t Trap) Error() string { return string(t) }

const (
	trapUnreachable Trap = "unreachable"
	trapMemory      Trap = "out of bounds memory access"
	trapTable       Trap = "invalid table access"
	trapType        Trap = "indirect call type mismatch"
	trapZero        Trap = "integer divide by zero"
	trapOverflow    Trap = "integer overflow"
	trapConversion  Trap = "invalid conversion to integer"
)

// A unit has passed one of the rules' limits.
var (
	ErrSteps = errors.New("too many steps")
	ErrStack = errors.New("too much stack")
)

// stepsBetweenLooks is how often a unit looks whether it has been cancelled.
const stepsBetweenLooks = 1 << 20

// value holds a value of any type in its first bytes. The others mean nothing.
type value struct{ low, high uint64 }

// Memory is an instance's linear memory. It starts empty.
type Memory interface {
	// Reallocate grows it with zeros, and returns all its bytes.
	Reallocate(size uint64) []byte
}

// machine is one instance of a program.
type machine struct {
	*Program
	ctx     context.Context
	backing Memory
	memory  []byte
	globals []value
	dropped []bool
	// slots holds the frames of the functions under way. Each starts at the arguments on its caller's operand stack.
	slots []value
	// calls has the place in the code of each call under way.
	calls []uint32
	// Once steps is above nextLook, the limit and the context are looked at.
	steps, nextLook uint64
	stack           uint32
	// compared is the result of a jump's comparison.
	compared uint64
	// leftAt and leftIn are the offsets of the link and the frame at which the handlers last left off.
	leftAt, leftIn uintptr
}

// Outcome is what a unit has left behind, whether or not it ran to its end.
type Outcome struct {
	Address uint32
	Memory  []byte
	Steps   uint64
}

// stopped carries the reason for ending a unit up its calls, as a panic.
type stopped struct{ error }

func stop(why error) { panic(stopped{why}) }

// Run calls the start function and then the unit, in a fresh instance. Its error is a [Trap], [ErrSteps], [ErrStack] or that of ctx.
func (p *Program) Run(ctx context.Context, memory Memory, arguments []uint64) (outcome Outcome, err error) {
	m := &machine{Program: p, ctx: ctx, backing: memory, globals: slices.Clone(p.firstValues), dropped: make([]bool, len(p.Data))}
	m.memory = memory.Reallocate(uint64(p.Pages) * meter.PageSize)
	for i, segment := range p.Data {
		if segment.Active {
			copy(m.memory[segment.Offset:], segment.Bytes)
			m.dropped[i] = true
		}
	}
	defer func() {
		outcome.Memory, outcome.Steps = m.memory, m.steps
		switch cause := recover().(type) {
		case nil:
		case stopped:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	if p.Start != nil {
		m.execute(&p.functions[*p.Start])
	}
	m.slots = m.slots[:0]
	for _, argument := range arguments {
		m.slots = append(m.slots, value{low: argument})
	}
	m.execute(&p.functions[p.Unit])
	return Outcome{Address: uint32(m.slots[0].low)}, nil
}

func (m *machine) charge(steps uint64) {
	m.steps += steps
	if m.steps > m.nextLook {
		m.look()
	}
}

func (m *machine) look() {
	if m.steps > m.MostSteps {
		stop(ErrSteps)
	}
	if err := m.ctx.Err(); err != nil {
		stop(err)
	}
	m.nextLook = min(m.steps+stepsBetweenLooks, m.MostSteps)
}

// begin makes the frame of a function whose arguments begin at a slot.
func (m *machine) begin(f *function, base int) (frame []value) {
	m.stack += f.Frame
	if m.stack > meter.MaxStack {
		stop(ErrStack)
	}
	m.charge(uint64(f.Steps[0]))
	if missing := base + f.slots - len(m.slots); missing > 0 {
		m.slots = append(m.slots, make([]value, missing)...)
	}
	frame = m.slots[base:]
	clear(frame[len(f.Params):f.Variables])
	copy(frame[f.Variables:], f.constants)
	return frame
}

// execute runs a function whose arguments are in the first slots, and leaves its result there.
func (m *machine) execute(f *function) {
	code, frame := m.code, m.slots
	for next, base := f.first, 0; ; {
		i := &code[next]
		if i.handled && i.kind != kindEnter {
			enter(m, &m.links[0], uintptr(next)*linkSize, &frame[0], &frame[i.atHand.integer.slot], &frame[i.atHand.lanes.slot])
			next, base = int(m.leftAt/linkSize), int(m.leftIn/uintptr(valueSize))
			i, frame = &code[next], m.slots[base:]
		}
		next++
		if i.kind == kindCompute {
			i.operation(place(&frame[i.to]), place(&frame[i.left]), place(&frame[i.right]))
			continue
		}
		if i.kind == kindEnter {
			frame = m.begin(&m.functions[i.number], base)
			continue
		}
		switch left := uint32(frame[i.left].low); i.kind {
		case kindLoad:
			i.operation(place(&frame[i.to]), m.at(left, i), place(&frame[i.right]))
		case kindStore:
			i.operation(m.at(left, i), place(&frame[i.right]), nil)
		case kindJump:
			next = int(i.number)
		case kindJumpIf:
			if left != 0 {
				next = int(i.number)
			}
		case kindJumpUnless:
			if left == 0 {
				next = int(i.number)
			}
		case kindJumpIfCompared:
			i.operation(place(&m.compared), place(&frame[i.left]), place(&frame[i.right]))
			if m.compared != 0 {
				next = int(i.number)
			}
		case kindJumpTable:
			next += tableEntrySize * int(min(left, i.number))
		case kindCharge:
			m.charge(uint64(i.number))
		case kindSelect:
			chosen := i.left
			if uint32(frame[i.number].low) == 0 {
				chosen = i.right
			}
			move(place(&frame[i.to]), place(&frame[chosen]), nil)
		case kindCall, kindCallIndirect:
			m.calls = append(m.calls, uint32(next-1))
			next, base = m.callee(i, left).first, base+int(i.to)
		case kindReturn:
			m.stack -= i.number
			if len(m.calls) == 0 {
				return
			}
			call := m.calls[len(m.calls)-1]
			m.calls = m.calls[:len(m.calls)-1]
			next, base = int(call)+1, base-int(code[call].to)
			frame = m.slots[base:]
		default:
			m.useState(i, frame)
		}
	}
}

// at returns the place in memory that a load or store names.
func (m *machine) at(address uint32, i *instruction) place {
	return place(unsafe.SliceData(within(m.memory, uint64(address+i.addend)+uint64(i.number), uint64(i.size))))
}

// within returns a part of some bytes, and traps if they have no such part.
func within(bytes []byte, from, size uint64) []byte {
	if from+size > uint64(len(bytes)) {
		stop(trapMemory)
	}
	return bytes[from : from+size]
}

// callee returns the function that a call names, by its number or else by an index into the table.
func (m *machine) callee(call *instruction, index uint32) *function {
	if call.kind == kindCall {
		return &m.functions[call.number]
	}
	if uint64(index) >= uint64(len(m.Table)) || m.Table[index] == nil {
		stop(trapTable)
	}
	f := &m.functions[*m.Table[index]]
	if f.Type != m.Types[call.number] {
		stop(trapType)
	}
	return f
}

// useState runs an instruction on the globals, the segments or the memory as a whole.
func (m *machine) useState(i *instruction, frame []value) {
	switch i.kind {
	case kindGlobalGet:
		frame[i.to] = m.globals[i.number]
	case kindGlobalSet:
		m.globals[i.number] = frame[i.left]
	case kindMemorySize:
		frame[i.to].low = uint64(len(m.memory) / meter.PageSize)
	case kindMemoryGrow:
		frame[i.to].low = uint64(m.grow(uint32(frame[i.left].low)))
	case kindDataDrop:
		m.dropped[i.number] = true
	case kindMemoryInit, kindMemoryCopy, kindMemoryFill:
		m.writeInBulk(i, frame[i.left:])
	default:
		stop(trapUnreachable)
	}
}

// grow returns the pages that the memory had, or -1 if it cannot have so many more.
func (m *machine) grow(more uint32) int32 {
	pages := uint64(len(m.memory) / meter.PageSize)
	if pages+uint64(more) > uint64(m.MostPages) {
		return -1
	}
	m.memory = m.backing.Reallocate((pages + uint64(more)) * meter.PageSize)
	return int32(pages)
}

func (m *machine) writeInBulk(i *instruction, arguments []value) {
	argument := func(n int) uint64 { return uint64(uint32(arguments[n].low)) }
	source, size := argument(1), argument(2)
	m.charge(size >> meter.BytesPerStepShift)
	to := within(m.memory, argument(0), size)
	switch {
	case i.kind == kindMemoryCopy:
		copy(to, within(m.memory, source, size))
	case i.kind == kindMemoryInit && m.dropped[i.number]:
		within(nil, source, size)
	case i.kind == kindMemoryInit:
		copy(to, within(m.Data[i.number].Bytes, source, size))
	default:
		for at := range to {
			to[at] = byte(source)
		}
	}
}
