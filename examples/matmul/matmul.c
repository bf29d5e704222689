// A benchmark that multiplies 64 by 64 matrices of 32-bit integers. The cost is the number of products.
//
// Each entry of a product is scrambled before it is used again. Without that a
// host could skip work: a power of a matrix takes only a few squarings, and a
// sum of a product's entries follows from the sums of rows and columns.
//
// docs/benchmarks.md has the commands that build it, as a module and as a runner.

#include "matmul.h"

enum { SIDE = 64 };

typedef uint32_t matrix[SIDE][SIDE];

// The right-hand matrix is stored by columns.
static matrix left, right;

// mix scrambles a word. Each bit of the result depends on every bit of x.
static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 32) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd1342543de82ef95;
  return x ^ x >> 32;
}

// fill makes a matrix from a key of two words.
static void fill(matrix m, uint64_t key0, uint64_t key1) {
  for (int row = 0; row < SIDE; row++) {
    for (int column = 0; column < SIDE; column++) m[row][column] = (uint32_t)mix(mix(key0++) ^ key1);
  }
}

// multiply replaces a row of the left matrix with that row of the product, scrambled.
static void multiply(uint32_t row[SIDE]) {
  uint32_t product[SIDE];
  for (int column = 0; column < SIDE; column++) {
    uint32_t sum = 0;
    for (int i = 0; i < SIDE; i++) sum += row[i] * right[column][i];
    product[column] = sum;
  }
  for (int column = 0; column < SIDE; column++) row[column] = product[column] ^ product[column] >> 15;
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost) {
  // Both matrices depend on the whole job and on the unit's number, so no work carries over.
  uint64_t key0 = mix(mix(mix(mix(mix(index + 1) ^ job0) ^ job1) ^ job2) ^ job3);
  uint64_t key1 = mix(mix(mix(mix(mix(~index) ^ job3) ^ job2) ^ job1) ^ job0);
  fill(left, key0, key1);
  fill(right, key1, key0);

  for (uint32_t round = 0; round < cost; round++) {
    for (int row = 0; row < SIDE; row++) multiply(left[row]);
  }

  // Each half of the output depends on every entry.
  static uint64_t digest[2];
  digest[0] = digest[1] = 0;
  for (int row = 0; row < SIDE; row++) {
    for (int column = 0; column < SIDE; column++) {
      digest[0] = mix(digest[0] ^ left[row][column]);
      digest[1] += digest[0];
    }
  }
  return (const uint8_t *)digest;
}
