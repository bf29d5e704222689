// Classes of machine: their settings, and the orders that change them.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";
import { same } from "./frame.js";
import { paramsHash } from "./hashes.js";
import { MAX_CLAIMS, checkParams, isClassName } from "./limits.js";
import { isModuleOf } from "./puzzle.js";

export const MAIN = "";
const MAX_CLASSES = 16;

/** A class in one epoch. */
export interface MachineClass {
  name: string;
  params: pb.Params;
  module: Uint8Array;
  origin: pb.TableOrigin;
}

/** A class's params, with the settings that it shares with the main class. */
export function withShared(own: pb.Params | undefined, main: pb.Params): pb.Params {
  const { workMs, validationMs, escalationMs, periodMs, escalationSlots, surprise } = main;
  return { ...create(pb.ParamsSchema, own), workMs, validationMs, escalationMs, periodMs, escalationSlots, surprise };
}

export function checkClasses({ version, classes }: pb.Checkpoint, main: pb.Params): void {
  demand(
    classes.length <= MAX_CLASSES && fit(main, classes) && !main.trial,
    "its classes are too many or too large, or main is a trial",
  );
  for (const [i, { name, params, module }] of classes.entries()) {
    demand(isClassName(name) && name > (classes[i - 1]?.name ?? MAIN) && params, "its classes are malformed");
    checkParams(version, params);
    demand(same(paramsHash(params), paramsHash(withShared(params, main))), `class ${name} has times of its own`);
    demand(isModuleOf(params.puzzle, module), `class ${name} does not have the module that its params name`);
  }
}

/** Whether all classes' claims fit one sealed list. */
export function fit(main: pb.Params, others: readonly pb.Class[]): boolean {
  return others.reduce((claims, { params }) => claims + (params?.maxClaims ?? 0), main.maxClaims) <= MAX_CLAIMS;
}

/** The next epoch's classes after an order about one, unless that is refused. */
export function classesAfter({ nextClasses, nextParams }: Books, order: pb.Order): pb.Class[] | undefined {
  const { class: name, params, replacesParams } = order;
  const was = nextClasses.find((other) => other.name === name);
  const others = nextClasses.filter((other) => other !== was);
  if (!params) return was && others;
  if (was ? !same(replacesParams, paramsHash(withShared(was.params, nextParams))) : replacesParams.length > 0)
    return undefined;
  const module = was?.params?.puzzle === params.puzzle ? was.module : order.module;
  const all = [...others, create(pb.ClassSchema, { name, params, module })].sort((a, b) => (a.name < b.name ? -1 : 1));
  return isModuleOf(params.puzzle, module) && all.length <= MAX_CLASSES && fit(nextParams, all) ? all : undefined;
}

/** Whether a key can move from the class of its claim or account. */
export function mayMove({ nextClasses }: Books, from: { class: string } | undefined, to: string): boolean {
  return to !== from?.class && (to === MAIN || nextClasses.some(({ name, params }) => name === to && !params?.trial));
}
