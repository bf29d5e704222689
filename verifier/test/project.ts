// The rest of the project, as the tests see it: its vectors and its commands.
import { spawnSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { create } from "@bufbuild/protobuf";
import { sizeDelimitedEncode } from "@bufbuild/protobuf/wire";
import { unzipSync } from "fflate";
import { ExportResponseSchema } from "../gen/assay/v1/api_pb.js";
import type { Item } from "../src/export.js";

export const ROOT = join(import.meta.dirname, "../../..");

export function vectors<T>(name: string): T {
  return JSON.parse(readFileSync(join(ROOT, "vectors", `${name}.json`), "utf8")) as T;
}

export function unhex(text: string): Buffer {
  return Buffer.from(text, "hex");
}

function run(program: string, args: string[]): { status: number | null; stdout: string; stderr: string } {
  const result = spawnSync(program, args, {
    cwd: ROOT,
    encoding: "utf8",
    env: { ...process.env, ASSAY_NETWORK: "", ASSAY_TESTS: "full" },
  });
  if (result.error) throw result.error;
  return result;
}

export const go = (...args: string[]) => run("go", args);
export const verifier = (...args: string[]) => run(process.execPath, ["verifier/dist/src/main.js", ...args]);

/** A folder that is removed after the tests of the calling file. */
export function scratch(): string {
  const folder = mkdtempSync(join(tmpdir(), "assay-verifier-"));
  after(() => rmSync(folder, { recursive: true }));
  return folder;
}

let program: string | undefined;
const programs = scratch();

/** Builds the program once, because `go run` would turn every failure's exit code into 1. */
export function assay(...args: string[]) {
  if (!program) {
    const { status, stderr } = go("build", "-o", programs, "./cmd/assay");
    if (status !== 0) throw new Error(stderr);
    program = join(programs, "assay");
  }
  return run(program, args);
}

/** Unpacks one of the archives of what a release stored. */
export function unpackReleased(format: number, archive: string, folder: string): void {
  const zip = readFileSync(join(ROOT, "internal/lab/upgrade/testdata", `format-${format}`, archive));
  for (const [name, bytes] of Object.entries(unzipSync(zip, { filter: (file) => !file.name.endsWith("/") }))) {
    mkdirSync(dirname(join(folder, name)), { recursive: true });
    writeFileSync(join(folder, name), bytes);
  }
}

export function writeExport(path: string, items: readonly Item[]): void {
  const encode = (item: Item) => sizeDelimitedEncode(ExportResponseSchema, create(ExportResponseSchema, { item }));
  writeFileSync(path, Buffer.concat(items.map(encode)));
}
