// Checks a proof of weight in the visitor's browser, and shows only what the proof bears out.

import { verifyWeight } from "./assay-proof.js";

const checked = /** @type {HTMLElement} */ (document.getElementById("checked"));
const files = /** @type {HTMLFormElement} */ (document.getElementById("files"));
const proofFile = /** @type {HTMLInputElement} */ (document.getElementById("proof-file"));
const networkFile = /** @type {HTMLInputElement} */ (document.getElementById("network-file"));
const served = /** @type {HTMLAnchorElement | null} */ (document.getElementById("proof"));

/**
 * Makes an element. Its text stays text.
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** @type {Map<HTMLInputElement, { name: string, text: Promise<string> }>} */
const chosen = new Map();

/**
 * Reads the file that the visitor has just chosen, and empties the input. A browser tells of no change if the same path is chosen again.
 * @param {HTMLInputElement} input
 */
function take(input) {
  const file = input.files?.[0];
  if (!file) return;
  chosen.set(input, { name: file.name, text: file.text() });
  input.value = "";
  check();
}

/**
 * Returns the text of the file that the visitor has chosen, or else of the explorer's own.
 * @param {HTMLInputElement} input
 * @param {string} address
 */
async function read(input, address) {
  const file = chosen.get(input);
  if (file) return file.text;
  const response = await fetch(address);
  if (response.ok) return response.text();
  const problem = await response.json().catch(() => ({}));
  throw new Error(problem.error ?? `the explorer answers with status ${response.status}`);
}

/**
 * Lists what a proof shows, as pairs of a label and a text that may be empty.
 * @param {ReturnType<typeof verifyWeight>} proven
 * @returns {[string, string][]}
 */
function details({ key, row, epoch, stamp, network }) {
  /** @type {[string, string][]} */
  const ofRow = row
    ? [
        ["Name", row.name],
        ["Owner", row.owner],
        ["Signs with", row.signer],
        ["Class", (row.class.name || "main") + (row.class.trial ? ", on trial" : "")],
        ["The class's weight", row.class.totalWeight.toLocaleString("en")],
        ["Pace", row.pace.toLocaleString("en")],
        ["Benchmark", `${Number(row.class.workMs) / 1000} s of ${row.class.puzzle} at cost ${row.class.cost}`],
      ]
    : [];
  return [["Key", key], ...ofRow, ["Settled", `epoch ${epoch}, ${new Date(Number(stamp)).toUTCString()}`], ["Network", network], ["File", chosen.get(proofFile)?.name ?? ""]];
}

/**
 * Says in words what a proof shows.
 * @param {ReturnType<typeof verifyWeight>} proven
 * @param {number} tookMs
 */
function describe(proven, tookMs) {
  const amount = proven.weight > 0n ? `a weight of ${proven.weight.toLocaleString("en")}` : "no weight";
  const rows = details(proven)
    .filter(([, text]) => text !== "")
    .map(([label, text]) => element("tr", "", element("th", "", label), element("td", "", element("bdi", "", text))));
  const trust = chosen.has(networkFile)
    ? "It was checked against your own network file."
    : "The network file is this explorer's. Compare the network with your own, or use your own file.";
  return [
    element("p", "well", `Verified in this browser in ${Math.ceil(tookMs)} ms: a majority of keepers signed this.`),
    element("p", "card headline", "This key has ", element("b", "", amount), ` in epoch ${proven.epoch + 1n}.`),
    ...(proven.shadow ? [element("p", "warning", "That epoch ran in shadow, so no bond stood behind its weights.")] : []),
    element("section", "card", element("table", "proven", element("tbody", "", ...rows)), element("p", "note", trust)),
  ];
}

// Only the newest check is shown, in whatever order they end.
let checks = 0;

async function check() {
  const own = ++checks;
  checked.replaceChildren();
  if (!served && !chosen.has(proofFile)) return;
  let shown;
  let failure = "No proof";
  try {
    const [network, proof] = await Promise.all([read(networkFile, "/network.json"), read(proofFile, served?.href ?? "")]);
    failure = "The proof is not valid";
    const start = performance.now();
    const proven = verifyWeight(network, proof);
    shown = describe(proven, performance.now() - start);
  } catch (error) {
    shown = [element("p", "warning", `${failure}: ${error instanceof Error ? error.message : error}`)];
  }
  if (own !== checks) return;
  checked.replaceChildren(...shown);
  if (served?.parentElement) served.parentElement.hidden = failure === "No proof" || chosen.has(proofFile);
}

files.hidden = false;
for (const input of [proofFile, networkFile]) input.addEventListener("change", () => take(input));
check();
