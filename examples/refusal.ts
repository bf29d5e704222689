// Decodes a keeper's errors.
import { create, fromBinary } from "@bufbuild/protobuf";
import { Reason, RefusalSchema, type Refusal } from "../verifier/gen/assay/v1/record_pb.js";

/** An error as the Connect protocol writes it. */
export interface WireError {
  code?: string;
  message?: string;
  details?: { type: string; value: string }[];
}

/** A keeper's answer that it does not do what was asked. */
export class Refused extends Error {
  constructor(readonly refusal: Refusal) {
    super(`${Reason[refusal.reason]}: ${refusal.message}`);
  }
}

/** Returns an error that is a refusal, and throws any other. */
export function ifRefused(error: unknown): Refused {
  if (error instanceof Refused) return error;
  throw error;
}

/** The refusal in an error. Without one, only a request that could not be parsed is the sender's fault. */
export function refusedBy({ code, message, details }: WireError): Refused {
  const detail = details?.find(({ type }) => type === RefusalSchema.typeName);
  if (detail) return new Refused(fromBinary(RefusalSchema, Buffer.from(detail.value, "base64")));
  const reason = code === "invalid_argument" ? Reason.MALFORMED : Reason.UNAVAILABLE;
  return new Refused(create(RefusalSchema, { reason, message }));
}
