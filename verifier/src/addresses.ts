// Encrypted payout addresses, which the rules carry unread, and the keys that they are encrypted to.
import type * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";
import { isRising } from "./frame.js";
import { isAddress } from "./limits.js";

export const TEXT_BYTES = 192;
export const SECRET_BYTES = 80;
const MAX_COPIES = 66;
const MAX_EARLIER = 16;

interface Addressed {
  address?: string | undefined;
  encrypted?: pb.EncryptedAddress | undefined;
}

export function checkAddress({ address = "", encrypted }: Addressed): void {
  demand(address === "" || isAddress(address), "its address is malformed");
  if (!encrypted) return;
  const { keyNumber, forPayer, forHolder } = encrypted;
  const sized = forPayer.length === TEXT_BYTES && forHolder.length === TEXT_BYTES;
  demand(/^private:[\w-]{43}$/.test(address) && keyNumber > 0n && sized, "its encrypted address is malformed");
}

/** Whether a message has an address that is not encrypted to the last key, though it must be. */
export function isExposed({ rules, addressKeys }: Books, { address, encrypted }: Addressed): boolean {
  return rules >= 7 && !!address && encrypted?.keyNumber !== BigInt(addressKeys.length);
}

export function checkAddressKey({ key, copies, earlier }: pb.AddressKey): void {
  const readers = copies.map(({ reader }) => reader);
  const secrets = [...copies.map(({ secret }) => secret), ...earlier];
  const counted = copies.length >= 1 && copies.length <= MAX_COPIES && earlier.length <= MAX_EARLIER;
  const sized = [key, ...readers].every((k) => k.length === 32) && secrets.every((s) => s.length === SECRET_BYTES);
  demand(counted && sized && isRising(readers), "an address key is malformed");
}
