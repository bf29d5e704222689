// Makes every failure of the standard output known.
import { fstatSync, writeFileSync } from "node:fs";

/** Calls fail if a write to the standard output fails, of which console.log says nothing. */
export function onOutputError(fail: (error: Error) => void): void {
  process.stdout.on("error", fail);
  if (!fstatSync(process.stdout.fd).isFile()) return;
  // Node takes a short write to a file for a whole one. writeFileSync goes on, and so meets the error.
  process.stdout._write = (chunk: Buffer, _encoding, done) => {
    try {
      writeFileSync(process.stdout.fd, chunk);
    } catch (error) {
      return done(error as Error);
    }
    done();
  };
}
