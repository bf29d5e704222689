// Reads a host's or the operator's key file.
import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { readFile } from "node:fs/promises";
import { hex } from "../verifier/src/frame.js";

export interface Key {
  public: Uint8Array;
  sign(hash: Uint8Array): Uint8Array;
}

export async function readKey(path: string): Promise<Key> {
  const text = await readFile(path, "utf8");
  const secret = createPrivateKey(text);
  if (secret.asymmetricKeyType !== "ed25519") throw new Error(`${path} is not an Ed25519 key`);
  const { x = "" } = createPublicKey(secret).export({ format: "jwk" });
  const publicKey = Buffer.from(x, "base64url");
  const stated = /^Public key:(.*)$/m.exec(text)?.[1];
  if (stated !== undefined && stated.trim().toLowerCase() !== hex(publicKey)) {
    throw new Error(`${path} is damaged: it does not match its line "Public key"`);
  }
  return { public: publicKey, sign: (hash) => sign(null, hash, secret) };
}
