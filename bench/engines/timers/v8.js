// Takes a module, a cost and a number of units, and prints the least nanoseconds that a unit took.
const [file, cost, units] = process.argv.slice(1);
const { unit } = new WebAssembly.Instance(new WebAssembly.Module(require("fs").readFileSync(file))).exports;
let least = Infinity;
for (let index = 0n; index < BigInt(units); index++) {
  const start = process.hrtime.bigint();
  unit(0n, 0n, 0n, 0n, index, Number(cost));
  least = Math.min(least, Number(process.hrtime.bigint() - start));
}
console.log(String(least));
