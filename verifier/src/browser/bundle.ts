// Builds the check of a weight's proof as one file. As a program it writes that to the `package` or the `explorer`.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { build, type Plugin } from "esbuild";
import ts from "typescript";
import { at } from "../frame.js";

const VERIFIER = join(import.meta.dirname, "../../..");
const ENTRY = join(VERIFIER, "src/browser/index.ts");
export const PACKAGE = join(VERIFIER, "proof");
export const EMBEDDED = join(VERIFIER, "../internal/inspect/explorer/assets/assay-proof.js");

const withoutNode: Plugin = {
  name: "without Node",
  setup: ({ onResolve }) => onResolve({ filter: /^\.\/bytes\.js$/ }, () => ({ path: join(ENTRY, "../bytes.ts") })),
};

export async function bundle(): Promise<string> {
  const licence = readFileSync(join(VERIFIER, "node_modules/@noble/curves/LICENSE"), "utf8");
  const banner = `// Built by \`npm run bundle\` in verifier/. Do not edit.\n/* It holds parts of @noble/curves and @noble/hashes:\n\n${licence}\n*/`;
  const { outputFiles } = await build({
    ...{ entryPoints: [ENTRY], plugins: [withoutNode], banner: { js: banner }, legalComments: "none" },
    ...{ bundle: true, minify: true, format: "esm", target: "es2022", write: false },
  });
  return at(outputFiles, 0).text;
}

const target = process.argv[1] === import.meta.filename && process.argv[2];
if (target === "explorer") writeFileSync(EMBEDDED, await bundle());
if (target === "package") {
  writeFileSync(join(PACKAGE, "index.js"), await bundle());
  writeFileSync(join(PACKAGE, "index.d.ts"), ts.transpileDeclaration(readFileSync(ENTRY, "utf8"), {}).outputText);
}
