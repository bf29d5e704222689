package meter

import (
	"math"
	"strings"
)

// The flags that open the limits of a memory or table.
const (
	limitsMin    = 0
	limitsMinMax = 1
)

// The flags that open a segment.
const (
	segmentActive  = 0
	segmentPassive = 1
)

func (m *Module) readTypes(r *reader) {
	for range r.count("function types", maxTypes) {
		if r.byte() != typeFunc {
			r.fail(unsupported("garbage-collected types"))
		}
		params := readValueTypes(r, "parameters in one function", maxParams)
		results := readValueTypes(r, "results in one function", 1)
		m.types = append(m.types, Type{params, results})
	}
}

func readValueTypes(r *reader, things string, limit uint32) string {
	types := make([]byte, r.count(things, limit))
	for i := range types {
		types[i] = r.valueType()
	}
	return string(types)
}

func refuseImports(r *reader) {
	if r.uint() == 0 {
		return
	}
	from := r.name()
	name := r.name()
	advice := "define it in the module"
	switch {
	case strings.HasPrefix(from, "wasi"):
		advice = "build it for bare wasm32, without WASI"
	case from == "env" && name == "abort":
		advice = "if it is AssemblyScript, build it with `--use abort=`"
	}
	r.failf("it imports %.80q, but a benchmark has no files, network, clock, randomness or other imports: %s", from+"."+name, advice)
}

func (m *Module) readFunctions(r *reader) {
	for range r.count("functions", maxFunctions) {
		index := r.uint()
		if index >= uint32(len(m.types)) {
			r.fail(errDamaged)
			return
		}
		m.functions = append(m.functions, function{Type: m.types[index]})
	}
}

// readLimits returns the first and the largest size of a memory or table.
func readLimits(r *reader, things string, limit uint32) (first, largest uint32) {
	flags := r.byte()
	if flags > limitsMinMax {
		r.fail(unsupported("shared or 64-bit memory"))
	}
	first = r.count(things, limit)
	if flags == limitsMin {
		return first, limit
	}
	return first, min(r.uint(), limit)
}

func (m *Module) readTable(r *reader) {
	for range r.count("tables", 1) {
		if r.byte() != typeFuncref {
			r.fail(unsupported("a table of anything but functions"))
		}
		m.tableSize, _ = readLimits(r, "table entries", maxTableSize)
	}
}

func (m *Module) readMemory(r *reader) {
	for range r.count("memories", 1) {
		m.pages, m.mostPages = readLimits(r, "pages of memory, of 64 KiB each", MaxPages)
	}
}

func (m *Module) readGlobals(r *reader) {
	m.globals = r.count("globals", maxGlobals)
	for range m.globals {
		r.valueType()
		r.byte() // whether it is mutable
		value := r.instruction()
		if !value.isConstant() || r.byte() != opEnd {
			r.fail(unsupported("a global whose first value is not one constant"))
		}
		m.firstValues = append(m.firstValues, value)
	}
}

func (m *Module) readExports(r *reader) {
	for range r.count("exports", maxExports) {
		name := r.name()
		kind := r.byte()
		m.exports[name] = export{kind, r.uint()}
	}
}

// readOffset reads where a segment goes. A negative offset reads as the largest.
func readOffset(r *reader) uint32 {
	first := r.byte()
	before := r.rest
	offset := r.uint()
	number := r.since(before)
	if first != opI32Const || r.byte() != opEnd {
		r.fail(unsupported("a segment whose offset is not one constant"))
	}
	if r.err != nil || number[len(number)-1]&lebSign != 0 {
		return math.MaxUint32
	}
	return offset
}

// readElements refuses entries outside the table, which wazero would skip and other runtimes refuse.
func (m *Module) readElements(r *reader) {
	total := uint32(0)
	for range r.count("element segments", maxSegments) {
		if r.uint() != segmentActive {
			r.fail(unsupported("an element segment that is not a plain list of functions"))
		}
		e := elements{offset: readOffset(r)}
		size := r.count("table entries", maxTableSize)
		total += size
		if total > maxTableSize || uint64(e.offset)+uint64(size) > uint64(m.tableSize) {
			r.failf("its element segments do not fit its table")
			return
		}
		for range size {
			e.functions = append(e.functions, r.uint())
		}
		m.elements = append(m.elements, e)
	}
}

func (m *Module) readData(r *reader) {
	for range r.count("data segments", maxSegments) {
		switch r.uint() {
		case segmentPassive:
			m.data = append(m.data, Segment{Bytes: r.sized()})
		case segmentActive:
			offset := readOffset(r)
			data := r.sized()
			if uint64(offset)+uint64(len(data)) > uint64(m.pages)*PageSize {
				r.failf("its data segments do not fit its memory")
			}
			m.data = append(m.data, Segment{Active: true, Offset: offset, Bytes: data})
		default:
			r.fail(unsupported("a data segment that names its memory"))
		}
	}
}
