// Rewrites a whole module so that it keeps the limits on memory, steps and stack.
import { at } from "../frame.js";
import { Cursor, leb, list, sized, type Bytes } from "./binary.js";
import { ADDED_GLOBALS, Meter } from "./body.js";

const MAX_PAGES = 1024;
const [MAX_STEPS, MAX_LONG_STEPS] = [1_000_000_000, 10_000_000_000];
const HEADER_BYTES = 8;
const Section = { type: 1, function: 3, memory: 5, global: 6, export: 7, code: 10 } as const;
/** The order of all sections but the custom ones, which are dropped. */
const SECTION_ORDER = [1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 10, 11];
const [HAS_MAXIMUM, GLOBAL_EXPORT] = [1, 3];

/** The result exports `memory`, `unit`, and `steps`. */
export function rewrite(module: Uint8Array): Uint8Array {
  const file = new Cursor(module);
  const header = file.take(HEADER_BYTES);
  const sections = new Map<number, Bytes | Uint8Array>();
  while (!file.done) sections.set(file.byte(), file.sized());
  // A section that is absent is an empty list.
  const read = (id: number) => new Cursor(Uint8Array.from(sections.get(id) ?? [0]));

  const globals = read(Section.global);
  const firstAdded = globals.number();
  sections.set(Section.global, [...leb(firstAdded + ADDED_GLOBALS.length), ...globals.rest(), ...ADDED_GLOBALS.flat()]);
  sections.set(Section.memory, limitMemory(read(Section.memory)));
  const exports = readExports(read(Section.export));
  const isLong = !exports.has("unit");
  sections.set(
    Section.export,
    writeExports({
      memory: exports.get("memory"),
      unit: exports.get(isLong ? "long_unit" : "unit"),
      steps: [GLOBAL_EXPORT, ...leb(firstAdded)],
    }),
  );

  const params = countParams(read(Section.type), read(Section.function));
  const [code, meter] = [read(Section.code), new Meter(firstAdded, isLong ? MAX_LONG_STEPS : MAX_STEPS)];
  const bodies = code.list(() => code.sized());
  sections.set(Section.code, list(bodies.map((body, i) => sized(meter.rewrite(body, at(params, i))))));

  const written = SECTION_ORDER.flatMap((id) => (sections.has(id) ? [id, ...sized(sections.get(id) ?? [])] : []));
  return Uint8Array.from([...header, ...written]);
}

function limitMemory(section: Cursor): Bytes {
  const limit = () => {
    const hasMaximum = section.byte() & HAS_MAXIMUM;
    const least = section.number();
    const most = hasMaximum ? section.number() : MAX_PAGES;
    return [HAS_MAXIMUM, ...leb(least), ...leb(Math.min(most, MAX_PAGES))];
  };
  return list(section.list(limit));
}

/** Each export's kind and index, by name. */
function readExports(section: Cursor): Map<string, Bytes> {
  return new Map(
    section.list(() => [Buffer.from(section.sized()).toString(), [section.byte(), ...leb(section.number())]]),
  );
}

function writeExports(exports: Record<string, Bytes | undefined>): Bytes {
  return list(
    Object.entries(exports).flatMap(([name, target]) => (target ? [[...sized(Buffer.from(name)), ...target]] : [])),
  );
}

/** The number of params of each function. */
function countParams(types: Cursor, functions: Cursor): number[] {
  const byType = types.list(() => {
    types.byte();
    const params = types.sized().length;
    types.sized();
    return params;
  });
  return functions.list(() => at(byType, functions.number()));
}
