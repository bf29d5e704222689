// Writes vectors/beacon.json with other libraries than the Go package's:
//   npm install && node beacon.js > ../../vectors/beacon.json
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { H, cat, flip, hex, int, print, sha256 } from "./canon.js";

const { Fr } = bls.fields;
const scheme = bls.shortSignatures;
const hpke = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

const scalar = (label) => Fr.create(BigInt("0x" + hex(sha256(label))));
const polynomial = (label, threshold) => Array.from({ length: threshold }, (_, i) => scalar(label + i));
const at = (p, id) => p.reduceRight((sum, c) => Fr.add(Fr.mul(sum, BigInt(id)), c), 0n);
const commit = (secret) => scheme.getPublicKey(int(secret, 32)).toBytes();
const signPoint = (secret, message) => scheme.sign(scheme.hash(message), int(secret, 32));
const sign = (secret, message) => signPoint(secret, message).toBytes();
const groupHash = (p) => H("group", p.length, ...p.map(commit));
const lagrange = (id, ids) =>
  ids.filter((j) => j !== id).reduce((l, j) => Fr.mul(l, Fr.div(BigInt(j), Fr.create(BigInt(j - id)))), 1n);

const secretOf = (id) => sha256("identity" + id);
const signingKey = (id) => H("identity-sign", secretOf(id));
const exchangePublic = (id) => x25519.getPublicKey(H("identity-exchange", secretOf(id)));
const publicOf = (id) => cat(ed25519.getPublicKey(signingKey(id)), exchangePublic(id));

const message = sha256("message");
const context = cat("vectors");

async function deal(ceremonyID, ids, dealer, p, resharing) {
  const pieces = [];
  for (const id of ids) {
    const { enc, ct } = await hpke.seal({
      recipientPublicKey: await hpke.kem.deserializePublicKey(exchangePublic(id)),
      info: H("deal-piece", ceremonyID, dealer, id),
      ekm: H("ephemeral", ceremonyID, dealer, id), // fixed, so that the file is repeatable
    }, int(at(p, id), 32));
    pieces.push(enc, ct);
  }
  const body = cat([1], ceremonyID, int(dealer, 8), ...p.map(commit), ...pieces);
  const digest = H("deal", body);
  return cat(body, sign(p[0], digest), resharing ? [] : ed25519.sign(digest, signingKey(dealer)));
}

// ceremony returns the new secret polynomial, which no real keeper knows, and its vector.
async function ceremony(name, ids, dealers, old) {
  const resharing = old.length > 0;
  const id = H("ceremony", context, groupHash(old), ids.length, ...ids.flatMap((i) => [i, publicOf(i)]));
  let sum = Array(Math.floor(ids.length / 2) + 1).fill(0n);
  const deals = [];
  for (const dealer of dealers) {
    const p = polynomial(name + dealer, sum.length);
    if (resharing) p[0] = at(old, dealer);
    deals.push(await deal(id, ids, dealer, p, resharing));
    sum = sum.map((c, i) => Fr.add(c, Fr.mul(p[i], resharing ? lagrange(dealer, dealers) : 1n)));
  }
  const stranger = await deal(id, ids, 99, polynomial("stranger", sum.length), resharing);
  return [sum, {
    name, context, old_commits: old.map(commit), deals,
    invalid_deals: [stranger, flip(deals[0], 1), flip(deals[0], 400), deals[0].subarray(0, -1)],
    commits: sum.map(commit),
    keepers: ids.map((i) => ({
      id: i, identity: secretOf(i), public: publicOf(i),
      share: cat([1], int(i, 8), int(at(sum, i), 32)),
      confirmation: sign(at(sum, i), groupHash(sum)),
      partial: sign(at(sum, i), message),
    })),
  }];
}

const [first, generation] = await ceremony("generation", [1, 2, 3], [1, 2, 3], []);
const [, resharing] = await ceremony("resharing without keeper 2", [1, 3, 4, 7, 300], [3, 1], first);

const key = commit(first[0]);
const signature = sign(first[0], message);
const infinity = (size) => cat([0xc0], Buffer.alloc(size - 1));
const invalid = (name, change) => ({ name, key, message, signature, ...change });

print({
  key, message, signature,
  invalid_signatures: [
    invalid("another message", { message: flip(message, 0) }),
    invalid("another key", { key: commit(first[1]) }),
    invalid("a partial signature", { signature: sign(at(first, 1), message) }),
    invalid("negated", { signature: signPoint(first[0], message).negate().toBytes() }),
    invalid("uncompressed", { signature: signPoint(first[0], message).toBytes(false) }),
    invalid("trailing byte", { signature: cat(signature, [0]) }),
    invalid("on the curve, outside the subgroup", { signature: cat([0x80], Buffer.alloc(46), [4]) }),
    invalid("key and signature at infinity", { key: infinity(96), signature: infinity(48) }),
  ],
  ceremonies: [generation, resharing],
});
