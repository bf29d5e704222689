package meter

// refuelFunction is the index of the one import. It moves every other function up by one.
const refuelFunction = 0

func movedUp(function uint32) uint32 { return function + 1 }

// fuelGlobal and stackGlobal return the indexes of the added globals.
func (m *Module) fuelGlobal() uint32  { return m.globals }
func (m *Module) stackGlobal() uint32 { return m.globals + 1 }

// Metered returns the rewritten module. [Module.Plain] must be valid: code that
// names a local, global or function that does not exist would reach the added ones.
func (m *Module) Metered() []byte { return m.rewritten(m.meteredBody) }

// rewritten returns the module with the meter's import, globals and exports, and other code for each function.
func (m *Module) rewritten(bodyOf func(*function) []byte) []byte {
	const mutable = 1
	sections := m.sections
	sections[sectionType] = extend(sections[sectionType], []byte{typeFunc, 1, typeI64, 1, typeI64})
	sections[sectionImport] = m.importSection()
	sections[sectionMemory] = m.memorySection()
	sections[sectionGlobal] = extend(sections[sectionGlobal],
		[]byte{typeI64, mutable, opI64Const, 0, opEnd},
		[]byte{typeI32, mutable, opI32Const, 0, opEnd})
	sections[sectionExport] = m.exportSection()
	sections[sectionStart] = nil
	sections[sectionElement] = m.elementSection()
	sections[sectionCode] = m.codeSection(bodyOf)
	return assemble(sections)
}

// extend adds entries to the end of a section, which may be absent.
func extend(section []byte, entries ...[]byte) (w writer) {
	r := reader{rest: section}
	w.uint(r.uint() + uint32(len(entries)))
	w.put(r.rest...)
	for _, entry := range entries {
		w.put(entry...)
	}
	return w
}

func (m *Module) importSection() []byte {
	var w writer
	w.sized([]byte(ImportModule))
	w.sized([]byte(ImportRefuel))
	w.op(kindFunction, uint32(len(m.types)))
	return extend(nil, w)
}

func (m *Module) memorySection() []byte {
	w := writer{limitsMinMax}
	w.uint(m.pages)
	w.uint(m.mostPages)
	return extend(nil, w)
}

func (m *Module) exportSection() []byte {
	entry := func(name string, kind byte, index uint32) (w writer) {
		w.sized([]byte(name))
		w.op(kind, index)
		return w
	}
	entries := [][]byte{
		entry(ExportUnit, kindFunction, movedUp(m.exports[m.unitName()].index)),
		entry(ExportMemory, kindMemory, 0),
		entry(ExportFuel, kindGlobal, m.fuelGlobal()),
		entry(ExportStack, kindGlobal, m.stackGlobal()),
	}
	if m.sections[sectionStart] != nil {
		entries = append(entries, entry(ExportStart, kindFunction, movedUp(m.start)))
	}
	return extend(nil, entries...)
}

func (m *Module) elementSection() (w writer) {
	w.uint(uint32(len(m.elements)))
	for _, e := range m.elements {
		w.put(segmentActive)
		w.constant(opI32Const, e.offset)
		w.put(opEnd)
		w.uint(uint32(len(e.functions)))
		for _, function := range e.functions {
			w.uint(movedUp(function))
		}
	}
	return w
}

func (m *Module) codeSection(bodyOf func(*function) []byte) (w writer) {
	w.uint(uint32(len(m.functions)))
	for i := range m.functions {
		w.sized(bodyOf(&m.functions[i]))
	}
	return w
}
