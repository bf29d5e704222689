// An operator's tool: credits one host, at most once for each ID.
import { parseArgs } from "node:util";
import { create } from "@bufbuild/protobuf";
import { NodeService } from "../verifier/gen/assay/v1/api_pb.js";
import { OperatorService } from "../verifier/gen/assay/v1/operator_pb.js";
import { OrderSchema } from "../verifier/gen/assay/v1/record_pb.js";
import { readNetwork } from "../verifier/src/export.js";
import { same } from "../verifier/src/frame.js";
import { orderHash } from "../verifier/src/hashes.js";
import { networkOption, parseCount, run } from "./cli.js";
import { Keepers } from "./keepers.js";
import { readKey } from "./key.js";

const USAGE = "usage: credit.js [--network FILE] [--operator-key FILE] --id ID HOST_KEY_IN_HEX AMOUNT";
const PATIENCE_MS = 60_000;
/** How many keepers must have the order. For a debit, which a bank then pays, make it four of six. */
const KEEPERS = 2;

await run(async () => {
  const { values, positionals } = parseArgs({
    options: { ...networkOption, "operator-key": { type: "string", default: "operator.key" }, id: { type: "string" } },
    allowPositionals: true,
  });
  const [host = "", amount = ""] = positionals;
  if (!values.id || positionals.length !== 2 || !/^[0-9a-f]{64}$/i.test(host)) throw new Error(USAGE);
  const transfers = [{ host: Buffer.from(host, "hex"), credit: parseCount("the amount", amount) }];
  const network = await readNetwork(values.network);
  const keepers = new Keepers(network);
  const operator = await readKey(values["operator-key"]);

  const signal = AbortSignal.timeout(PATIENCE_MS);
  try {
    const { epoch, index } = await keepers.call(OperatorService.method.getSettings, {}, { signal });
    // The settings lack the roster's certificate, without which it is not followed.
    keepers.learn(await keepers.call(NodeService.method.watch, keepers.known, { signal }));
    // An order names its signer, unless that is the operator's first key.
    const signer = same(operator.public, network.operatorKey) ? undefined : operator.public;
    const order = create(OrderSchema, { id: values.id, epoch: epoch?.number, seenIndex: index, transfers, signer });
    order.signature = operator.sign(orderHash(keepers.networkId, order));
    const { repeated } = await keepers.confirm(order, KEEPERS, signal);
    console.log(repeated ? "already credited" : "credited");
  } catch (error) {
    throw signal.aborted
      ? new Error("too few keepers have confirmed the credit: run this again with the same ID")
      : error;
  }
});
