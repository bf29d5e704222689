// Builds the package assay-proof. Run as a program, it also writes the copy that the explorer embeds.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { build, type Plugin } from "esbuild";
import ts from "typescript";
import { at } from "../frame.js";

const VERIFIER = join(import.meta.dirname, "../../..");
const ENTRY = join(VERIFIER, "src/browser/index.ts");
export const PACKAGE = join(VERIFIER, "proof");
export const EMBEDDED = join(VERIFIER, "../internal/record/explorer/assets/assay-proof.js");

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

if (process.argv[1] === import.meta.filename) {
  const code = await bundle();
  for (const path of [EMBEDDED, join(PACKAGE, "index.js")]) writeFileSync(path, code);
  writeFileSync(join(PACKAGE, "index.d.ts"), ts.transpileDeclaration(readFileSync(ENTRY, "utf8"), {}).outputText);
}
