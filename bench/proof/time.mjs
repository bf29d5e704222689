// Times the check of a weight's proof in a fresh Node and a fresh Chromium: loading the package, its first proof, and a second.
import { execFile } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

const bundle = new URL("../../internal/inspect/explorer/assets/assay-proof.js", import.meta.url);
const { network, proofs } = JSON.parse(readFileSync(new URL("../../vectors/weights.json", import.meta.url), "utf8"));
/** They have different heads, so that no signature is remembered. */
const inputs = JSON.stringify([network, proofs[0].message, proofs.find(({ name }) => name === "the only row").message]);

/** @type {(from: string) => string} */
const script = (from) => `
  const [network, ...proofs] = ${inputs.replaceAll("<", "\\u003c")};
  const times = [performance.now()];
  const { verifyWeight } = await import(${JSON.stringify(from)});
  times.push(performance.now());
  for (const proof of proofs) verifyWeight(network, proof), times.push(performance.now());
  const result = ["load", "first", "second"].map((name, i) => name + " " + (times[i + 1] - times[i]).toFixed(1)).join(", ");`;

/** @type {(program: string, ...args: string[]) => Promise<string>} */
const run = async (program, ...args) => (await promisify(execFile)(program, args)).stdout;

const folder = mkdtempSync(join(tmpdir(), "assay-proof-"));
const copy = join(folder, "package.mjs");
copyFileSync(bundle, copy);
const inNode = await run(
  process.execPath,
  "--input-type=module",
  "-e",
  `${script(pathToFileURL(copy).href)} console.log(result);`,
);
console.log(`Node, ms: ${inNode.trim()}`);

/** @type {(result: string) => void} */
let report;
const reported = new Promise((resolve) => (report = resolve));
const server = createServer(({ url = "" }, response) => {
  if (url.startsWith("/result?")) report(decodeURIComponent(url.slice("/result?".length)));
  response.setHeader("Content-Type", `text/${url === "/" ? "html" : "javascript"}; charset=utf-8`);
  // The pause lets the browser finish starting.
  const page = `await new Promise((go) => setTimeout(go, 2000)); ${script("/package.js")} fetch("/result?" + result);`;
  response.end(url === "/" ? `<script type="module">${page}</script>` : readFileSync(bundle));
}).listen(0, "127.0.0.1");
await once(server, "listening");
const browser = execFile("chromium", [
  ...["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--disable-background-networking"],
  ...[
    "--disable-component-update",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    `--user-data-dir=${join(folder, "profile")}`,
  ],
  `http://127.0.0.1:${server.address().port}/`,
]);
const closed = once(browser, "close");
console.log(`Chromium, ms: ${await Promise.race([reported, closed.then(() => "it ended early")])}`);
browser.kill();
await closed;
server.close();
rmSync(folder, { recursive: true, maxRetries: 5 });
