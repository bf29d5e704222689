// A benchmark in AssemblyScript: a unit sorts `cost` lists of random numbers, and hashes the sorted lists.
// `npm ci && npm run build` makes sort.wasm.

const LENGTH = 1024;
const GOLDEN: u64 = 0x9e3779b97f4a7c15;

const list = memory.data(LENGTH * sizeof<u64>(), 8);
const output = memory.data(16, 8);

// mix is the finalizer of SplitMix64.
function mix(x: u64): u64 {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

function get(i: i32): u64 {
  return load<u64>(list + i * sizeof<u64>());
}

function set(i: i32, value: u64): void {
  store<u64>(list + i * sizeof<u64>(), value);
}

// sink puts a value at root, and moves it down until the first `size` numbers are a heap again.
function sink(value: u64, root: i32, size: i32): void {
  for (let child = 2 * root + 1; child < size; child = 2 * root + 1) {
    if (child + 1 < size) child += i32(get(child + 1) > get(child));
    if (value >= get(child)) break;
    set(root, get(child));
    root = child;
  }
  set(root, value);
}

function heapSort(): void {
  for (let root = LENGTH / 2 - 1; root >= 0; root--) sink(get(root), root, LENGTH);
  for (let size = LENGTH - 1; size > 0; size--) {
    const last = get(size);
    set(size, get(0));
    sink(last, 0, size);
  }
}

export function unit(job0: u64, job1: u64, job2: u64, job3: u64, index: u64, cost: u32): usize {
  let low = mix(mix(mix(index + GOLDEN) ^ job0) ^ job1);
  let high = mix(mix(low ^ job2) ^ job3);
  for (let round: u32 = 0; round < cost; round++) {
    // Each list is made from the hash of those before it.
    for (let i = 0; i < LENGTH; i++) set(i, mix(high + u64(i) * GOLDEN) ^ low);
    heapSort();
    for (let i = 0; i < LENGTH; i++) {
      low = mix(low ^ get(i));
      high += low;
    }
  }
  store<u64>(output, low);
  store<u64>(output, mix(high), 8);
  return output;
}
