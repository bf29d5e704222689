/** The export is readable, and something in it does not follow from the rules. */
export class Discrepancy extends Error {}

/** A host's command that counts for nothing, and that no honest keeper logs. */
export class Stray extends Discrepancy {}

/** The input cannot be recounted at all. */
export class BadInput extends Error {}

/** Throws a Discrepancy unless the condition holds. */
export function demand(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Discrepancy(otherwise);
}

/** Throws a Stray unless the condition holds. The command must not have changed anything yet. */
export function demandFit(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Stray(otherwise);
}

/** Runs a step, and puts the place in front of any discrepancy that it finds. */
export function within<T>(place: string, step: () => T): T {
  try {
    return step();
  } catch (error) {
    throw error instanceof Discrepancy ? new Discrepancy(`${place}: ${error.message}`) : error;
  }
}

/** The text of anything thrown. */
export function reason(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
