// No export holds a ceremony. This follows the page's account of one, to test the page against its vectors.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { H, at, hex, list, same, u64 } from "../src/frame.js";
import { blsSignedBy, combine, keeperKey, lagrange, threshold } from "../src/bls.js";
import { signedBy } from "../src/ed25519.js";
import { unhex, vectors } from "./project.js";

const { G2 } = bls12_381;
const { Fr } = bls12_381.fields;
const hpke = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

type Keeper = { id: number } & Record<"identity" | "public" | "share" | "confirmation" | "partial", string>;
type Ceremony = Record<"old_commits" | "deals" | "invalid_deals" | "commits", string[]> & {
  name: string;
  context: string;
  keepers: Keeper[];
};
type Deal = { dealer: bigint; commits: Buffer[]; pieces: Buffer[] };

const groupHash = (commits: string[]) => H("group", commits.length, commits.map(unhex));

function ceremonyId({ context, old_commits, keepers }: Ceremony): Uint8Array {
  const listed = list(keepers, (keeper) => [keeper.id, unhex(keeper.public)]);
  return H("ceremony", unhex(context), groupHash(old_commits), listed);
}

function readDeal(ceremony: Ceremony, text: string): Deal | undefined {
  const { keepers, old_commits } = ceremony;
  const bytes = unhex(text);
  let read = 0;
  const take = (n: number) => bytes.subarray(read, (read += n));
  const [version, id, dealerBytes] = [take(1), take(32), take(8)];
  const commits = Array.from({ length: threshold(keepers.length) }, () => take(96));
  const pieces = keepers.map(() => take(80));
  const hash = H("deal", bytes.subarray(0, read));
  const [possession, signature] = [take(48), take(old_commits.length === 0 ? 64 : 0)];
  if (read !== bytes.length || version[0] !== 1 || !same(id, ceremonyId(ceremony))) return undefined;
  const dealer = dealerBytes.readBigUInt64BE();
  const listed = keepers.find((keeper) => BigInt(keeper.id) === dealer);
  const entitled =
    old_commits.length === 0
      ? listed && signedBy(2, unhex(listed.public).subarray(0, 32), hash, signature)
      : dealer !== 0n && same(at(commits, 0), keeperKey(old_commits.map(unhex), dealer));
  return entitled && blsSignedBy(at(commits, 0), hash, possession) ? { dealer, commits, pieces } : undefined;
}

async function openPiece(ceremony: Ceremony, deal: Deal, keeper: Keeper): Promise<bigint> {
  const piece = at(deal.pieces, ceremony.keepers.indexOf(keeper));
  const copy = (bytes: Uint8Array) => new Uint8Array(bytes).buffer;
  const recipientKey = await hpke.kem.importKey("raw", copy(H("identity-exchange", unhex(keeper.identity))), false);
  const info = copy(H("deal-piece", ceremonyId(ceremony), deal.dealer, keeper.id));
  const plain = await hpke.open({ recipientKey, enc: copy(piece.subarray(0, 32)), info }, copy(piece.subarray(32)));
  const value = Fr.fromBytes(new Uint8Array(plain));
  assert.equal(hex(G2.Point.BASE.multiply(value).toBytes()), hex(keeperKey(deal.commits, BigInt(keeper.id))));
  return value;
}

const file = vectors<{ message: string; signature: string; ceremonies: Ceremony[] }>("beacon");

for (const ceremony of file.ceremonies) {
  test(`a ceremony gives its vector's group, shares and signature: ${ceremony.name}`, async () => {
    for (const deal of ceremony.invalid_deals) assert.equal(readDeal(ceremony, deal), undefined);
    const deals = ceremony.deals.map((deal) => readDeal(ceremony, deal) ?? assert.fail("a valid deal is refused"));
    const dealers = deals.map((deal) => deal.dealer);
    const weight = (deal: Deal) => (ceremony.old_commits.length === 0 ? 1n : lagrange(deal.dealer, dealers));
    ceremony.commits.forEach((commit, k) => {
      const terms = deals.map((deal) => G2.Point.fromBytes(at(deal.commits, k)).multiply(weight(deal)));
      assert.equal(hex(terms.reduce((sum, term) => sum.add(term)).toBytes()), commit);
    });
    for (const keeper of ceremony.keepers) {
      const identity = unhex(keeper.identity);
      const keys = [
        ed25519.getPublicKey(H("identity-sign", identity)),
        x25519.getPublicKey(H("identity-exchange", identity)),
      ];
      assert.equal(keys.map(hex).join(""), keeper.public);
      let share = 0n;
      for (const deal of deals) share = Fr.add(share, Fr.mul(weight(deal), await openPiece(ceremony, deal, keeper)));
      assert.equal(`01${hex(u64(keeper.id))}${hex(Fr.toBytes(share))}`, keeper.share);
      const key = keeperKey(ceremony.commits.map(unhex), BigInt(keeper.id));
      assert.ok(blsSignedBy(key, groupHash(ceremony.commits), unhex(keeper.confirmation)));
      assert.ok(blsSignedBy(key, unhex(file.message), unhex(keeper.partial)));
    }
    const signers = ceremony.keepers.slice(-ceremony.commits.length);
    const partials = new Map(signers.map((k) => [BigInt(k.id), unhex(k.partial)]));
    assert.equal(hex(combine(partials)), file.signature);
  });
}
