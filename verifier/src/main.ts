#!/usr/bin/env node
// The command: flags, printing and exit codes.
import { parseArgs } from "node:util";
import { BadInput, Discrepancy, reason } from "./errors.js";
import { readNetwork } from "./export.js";
import { hex } from "./frame.js";
import { checkpointHash, networkId } from "./hashes.js";
import { onOutputError } from "./output.js";
import { readSignedWeights, verifyProofFile } from "./proven.js";
import { verifyPath, type Verified } from "./verify.js";
import { checkSignedHead } from "./weight-tree.js";

const USAGE = `Usage: assay-verifier PATH [--network FILE [--proof FILE]] [--without-openings] [--json]
       assay-verifier --proof FILE --network FILE [--json]

Recounts an export, or each file in a folder, from its log entries. With --proof, checks a proof of an outcome, a payment or a weight.
Given both, it holds the weights that keepers signed in the proof to the recount.
The exit code is 0 if all agrees, 1 at the first discrepancy, and 2 for bad input or a failed write.`;

const OPTIONS = {
  network: { type: "string", default: process.env.ASSAY_NETWORK ?? "" },
  "without-openings": { type: "boolean", default: false },
  proof: { type: "string" },
  json: { type: "boolean" },
  help: { type: "boolean", short: "h" },
} as const;

const OUTCOMES = ["passed", "failed", "undecided", "upheld", "rejected", "abandoned"] as const;

interface Report {
  ok: boolean;
  epochs: ReturnType<typeof describe>[];
  /** The epoch whose signed weights agree with the recount. */
  signedWeights?: number;
  /** What a clean recount could not establish. */
  unchecked: string[];
  discrepancy?: string;
}

function describe({ epoch, hosts, after }: Verified) {
  return {
    epoch: Number(epoch.number),
    rules: epoch.version || epoch.rules || 1,
    claims: epoch.counts?.claims ?? 0,
    outcomes: Object.fromEntries(OUTCOMES.map((outcome) => [outcome, epoch.counts?.[outcome] ?? 0])),
    payouts: hosts.length,
    checkpoint: hex(checkpointHash(after)),
  };
}

async function recount(
  path: string,
  networkFile: string,
  withoutOpenings: boolean,
  proofFile?: string,
): Promise<Report> {
  const network = networkFile ? await readNetwork(networkFile) : undefined;
  const report: Report = { ok: true, epochs: [], unchecked: [] };
  if (!network) report.unchecked.push("that the keys are your network's: give --network");
  if (withoutOpenings)
    report.unchecked.push("the proofs of pruned openings, and under rules 1 and 2 the rulings on them");
  try {
    let signed = network && proofFile ? await readSignedWeights(network, proofFile) : undefined;
    for await (const verified of verifyPath(path, { network, withoutOpenings })) {
      report.epochs.push(describe(verified));
      if (signed?.head?.epoch === verified.epoch.number) {
        checkSignedHead(networkId(verified.network), signed, verified.epoch.weights);
        report.signedWeights = Number(verified.epoch.number);
        signed = undefined;
      }
      if (verified.stray) {
        report.ok = false;
        report.discrepancy ??= `epoch ${verified.epoch.number}: ${verified.stray}; it changes no result`;
      }
      if (verified.linked) continue;
      const from = "its weights, balances and settings, and which keys may sign";
      report.unchecked.push(`that epoch ${verified.epoch.number} follows from the one before: ${from}`);
    }
    if (signed) throw new BadInput(`${proofFile} is of epoch ${signed.head?.epoch}, whose export was not given`);
  } catch (error) {
    if (!(error instanceof Discrepancy)) throw error;
    return { ...report, ok: false, discrepancy: error.message };
  }
  for (const { epoch } of report.epochs.filter(({ epoch }, i, all) => all[i + 1]?.epoch !== epoch + 1))
    report.unchecked.push(`that the keepers stand behind this ending of epoch ${epoch}: that takes epoch ${epoch + 1}`);
  report.unchecked.push("that nothing was left out of the log");
  return report;
}

function print(report: Report): void {
  for (const { epoch, claims, outcomes, payouts } of report.epochs) {
    const counts = OUTCOMES.map((outcome) => `${outcomes[outcome]} ${outcome}`).join(", ");
    console.log(`Epoch ${epoch} agrees with the recount: ${claims} claims (${counts}) and ${payouts} payouts.`);
  }
  if (report.signedWeights) console.log(`So do the weights that keepers signed for epoch ${report.signedWeights}.`);
  if (!report.ok) console.log(`Discrepancy: ${report.discrepancy}`);
  else for (const what of report.unchecked) console.log(`Not checked: ${what}.`);
}

async function showProof(file: string, networkFile: string, asJson: boolean): Promise<number> {
  const report = await verifyProofFile(await readNetwork(networkFile), file);
  if (asJson) console.log(JSON.stringify(report, null, 2));
  else if (report.ok) console.log([...report.proven, "A majority of keepers signed the above."].join("\n"));
  else console.log(`The proof is not valid: ${report.discrepancy}`);
  return report.ok ? 0 : 1;
}

function parse(args: string[]) {
  try {
    return parseArgs({ args, options: OPTIONS, allowPositionals: true });
  } catch (error) {
    throw new BadInput(`${reason(error)}\n\n${USAGE}`);
  }
}

async function main(args: string[]): Promise<number> {
  const { values, positionals } = parse(args);
  if (values.help) {
    console.log(USAGE);
    return 0;
  }
  if (values.proof !== undefined) {
    if (!values.network || !values.proof) throw new BadInput(`give --proof a file, and --network\n\n${USAGE}`);
    if (positionals.length === 0) return showProof(values.proof, values.network, values.json ?? false);
  }
  const [path, ...extra] = positionals;
  if (path === undefined || extra.length > 0) throw new BadInput(`give one path\n\n${USAGE}`);
  const report = await recount(path, values.network, values["without-openings"], values.proof);
  if (values.json) console.log(JSON.stringify(report, null, 2));
  else print(report);
  return report.ok ? 0 : 1;
}

onOutputError((error) => {
  console.error("assay-verifier:", reason(error));
  process.exit(2);
});

// Node exits with 1 on an uncaught error, which would read as a discrepancy.
process.exitCode = await main(process.argv.slice(2)).catch((error: unknown) => {
  console.error("assay-verifier:", error instanceof BadInput ? error.message : error);
  return 2;
});
