// Names the first field in which an export departs from the recount.
import { equals, toJson, type DescMessage, type JsonValue, type MessageShape } from "@bufbuild/protobuf";
import { Discrepancy } from "./errors.js";
import { checkFields } from "./fields.js";
import { LATEST_VERSION } from "./limits.js";

const MAX_QUOTE = 200;

/** Throws a Discrepancy unless the two messages are equal. Either may be missing. */
export function demandEqual<Desc extends DescMessage>(
  schema: Desc,
  what: string,
  exported: MessageShape<Desc> | undefined,
  recounted: MessageShape<Desc> | undefined,
): void {
  if (exported) checkFields(LATEST_VERSION, schema, exported);
  if (exported && recounted && equals(schema, exported, recounted)) return;
  const json = (message?: MessageShape<Desc>) =>
    message && (toJson(schema, message, { useProtoFieldName: true, alwaysEmitImplicit: true }) as JsonValue);
  throw new Discrepancy(`${what}: ${difference([], json(exported), json(recounted))}`);
}

function difference(path: string[], exported?: JsonValue, recounted?: JsonValue): string {
  if (exported && recounted && typeof exported === "object" && typeof recounted === "object") {
    const [a, b] = [new Map(Object.entries(exported)), new Map(Object.entries(recounted))];
    const key = [...a.keys(), ...b.keys()].find((k) => JSON.stringify(a.get(k)) !== JSON.stringify(b.get(k)));
    if (key !== undefined) return difference([...path, key], a.get(key), b.get(key));
  }
  const field = path.length > 0 ? `in ${path.join(".")} ` : "";
  return `${field}the export has ${quote(exported)}, and the recount ${quote(recounted)}`;
}

function quote(value?: JsonValue): string {
  const text = JSON.stringify(value) ?? "nothing";
  return text.length > MAX_QUOTE ? `${text.slice(0, MAX_QUOTE)}...` : text;
}
