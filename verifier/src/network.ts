// A network's ID.
import type { Network } from "../gen/assay/v1/record_pb.js";
import { H } from "./frame.js";

export function networkId(n: Pick<Network, "name" | "groupKey" | "operatorKey" | "genesisHash">): Uint8Array {
  return H("network", n.name, n.groupKey, n.operatorKey, n.genesisHash);
}
