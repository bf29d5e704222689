package meter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// The sections of a module.
const (
	sectionCustom = iota
	sectionType
	sectionImport
	sectionFunction
	sectionTable
	sectionMemory
	sectionGlobal
	sectionExport
	sectionStart
	sectionElement
	sectionCode
	sectionData
	sectionDataCount
	sectionKinds
)

// sectionOrder is the order in which sections must come.
var sectionOrder = []byte{
	sectionType, sectionImport, sectionFunction, sectionTable, sectionMemory, sectionGlobal,
	sectionExport, sectionStart, sectionElement, sectionDataCount, sectionCode, sectionData,
}

// The kinds of import and export.
const (
	kindFunction = 0
	kindMemory   = 2
	kindGlobal   = 3
)

// Module is a module that is within the limits.
type Module struct {
	// sections holds the content of each section that the module has, by id.
	sections  [sectionKinds][]byte
	types     []Type
	functions []function
	globals   uint32
	tableSize uint32
	// pages and mostPages are the memory's first size, and the size to which it may grow.
	pages, mostPages uint32
	exports          map[string]export
	start            uint32
	elements         []elements
	data             []Segment
	// firstValues has a constant for each global.
	firstValues []instruction
}

var unitSignature = Type{
	Params:  string([]byte{typeI64, typeI64, typeI64, typeI64, typeI64, typeI32}),
	Results: string([]byte{typeI32}),
}

type export struct {
	kind  byte
	index uint32
}

// elements is a run of the table's entries.
type elements struct {
	offset    uint32
	functions []uint32
}

// Parse reads a module. It reads every count in it, so that no later reader
// allocates what a few hostile bytes ask for.
func Parse(binary []byte) (*Module, error) {
	rest, isModule := bytes.CutPrefix(binary, []byte(header))
	if !isModule {
		return nil, whyNotAModule(binary)
	}
	m := &Module{exports: map[string]export{}}
	allowed := sectionOrder
	r := reader{rest: rest}
	for r.more() {
		id := r.byte()
		content := reader{rest: r.sized()}
		if id == sectionCustom {
			content.name()
			content.rest = nil
		} else if at := slices.Index(allowed, id); at >= 0 {
			allowed = allowed[at+1:]
			m.sections[id] = content.rest
			m.readSection(id, &content)
		} else {
			content.failf("section %d is out of order, or of a feature that a benchmark may not use", id)
		}
		if err := content.finish(); err != nil {
			r.fail(err)
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	return m, m.checkExports()
}

func whyNotAModule(file []byte) error {
	text := bytes.TrimSpace(file)
	switch {
	case bytes.HasPrefix(text, []byte("(")), bytes.HasPrefix(text, []byte(";;")):
		return errors.New("it is WebAssembly text: make a binary of it first, with wat2wasm for example")
	case bytes.HasPrefix(file, []byte(header[:4])):
		return errors.New("it is a component, or of an unknown version: build a core module")
	default:
		return errors.New(`it is not WebAssembly, whose files begin with "\0asm"`)
	}
}

func (m *Module) readSection(id byte, r *reader) {
	switch id {
	case sectionType:
		m.readTypes(r)
	case sectionImport:
		refuseImports(r)
	case sectionFunction:
		m.readFunctions(r)
	case sectionTable:
		m.readTable(r)
	case sectionMemory:
		m.readMemory(r)
	case sectionGlobal:
		m.readGlobals(r)
	case sectionExport:
		m.readExports(r)
	case sectionStart:
		m.start = r.uint()
	case sectionElement:
		m.readElements(r)
	case sectionDataCount:
		r.count("data segments", maxSegments)
	case sectionCode:
		m.readCode(r)
	case sectionData:
		m.readData(r)
	}
}

// Long reports whether the module has [MaxLongSteps].
func (m *Module) Long() bool {
	_, hasUnit := m.exports[ExportUnit]
	return !hasUnit
}

// MostSteps returns the limit on a unit's steps.
func (m *Module) MostSteps() uint64 {
	if m.Long() {
		return MaxLongSteps
	}
	return MaxSteps
}

func (m *Module) unitName() string {
	if m.Long() {
		return ExportLongUnit
	}
	return ExportUnit
}

func (m *Module) checkExports() error {
	unit, hasUnit := m.exports[m.unitName()]
	switch {
	case !hasUnit || unit.kind != kindFunction:
		return errors.New(`it exports no function named "unit"`)
	case unit.index >= uint32(len(m.functions)):
		return errDamaged
	case m.functions[unit.index].Type != unitSignature:
		return fmt.Errorf("its %q must take five i64 and an i32 (the job's four words, the unit's number and the cost), and return an i32", m.unitName())
	case m.exports[ExportMemory].kind != kindMemory:
		return errors.New(`it exports no memory named "memory"`)
	}
	return nil
}

// Plain returns the module as it was, without its custom sections or padding in its opcodes.
func (m *Module) Plain() []byte {
	return m.withInstructions(func(i instruction) []byte { return i.bytes })
}

// withInstructions returns the module with other bytes for each instruction.
func (m *Module) withInstructions(encode func(instruction) []byte) []byte {
	var section writer
	section.uint(uint32(len(m.functions)))
	for _, f := range m.functions {
		var body writer
		body.uint(f.declared)
		body.put(f.declarations...)
		for r := (reader{rest: f.code}); r.more(); {
			body.put(encode(r.instruction())...)
		}
		section.sized(body)
	}
	sections := m.sections
	sections[sectionCode] = section
	return assemble(sections)
}

func assemble(sections [sectionKinds][]byte) []byte {
	w := writer(header)
	for _, id := range sectionOrder {
		if sections[id] != nil {
			w.section(id, sections[id])
		}
	}
	return w
}
