// A benchmark that multiplies two square matrices of 32-bit integers. The cost is their side.
//
// The output is a digest of every entry of the product. The digest must not be
// linear: a sum of the entries, weighted or not, follows from the rows and
// columns in side^2 steps, and a host could skip the multiplication.

#include "matmul.h"

enum { MAX_SIDE = 256 };

static uint32_t left[MAX_SIDE * MAX_SIDE], right[MAX_SIDE * MAX_SIDE];

// mix scrambles a word. Each bit of the result depends on every bit of x.
static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 32) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd1342543de82ef95;
  return x ^ x >> 32;
}

// fill makes a matrix from a key of two words.
static void fill(uint32_t *matrix, uint32_t entries, uint64_t key0, uint64_t key1) {
  for (uint32_t i = 0; i < entries; i++) matrix[i] = (uint32_t)mix(mix(key0 + i) ^ key1);
}

static uint32_t dot(const uint32_t *row, const uint32_t *column, uint32_t side) {
  uint32_t sum = 0;
  for (uint32_t i = 0; i < side; i++) sum += row[i] * column[i];
  return sum;
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t side) {
  static uint64_t digest[2];
  if (side > MAX_SIDE) __builtin_trap();

  // Both matrices depend on the whole job and on the unit's number, so no work carries over.
  uint64_t key0 = mix(mix(mix(mix(mix(index) ^ job0) ^ job1) ^ job2) ^ job3);
  uint64_t key1 = mix(mix(mix(mix(mix(~index) ^ job3) ^ job2) ^ job1) ^ job0);
  fill(left, side * side, key0, key1);
  fill(right, side * side, key1, key0);  // stored by columns

  uint64_t chain = key0, sum = key1;
  for (uint32_t row = 0; row < side; row++) {
    for (uint32_t column = 0; column < side; column++) {
      chain = mix(chain ^ dot(left + row * side, right + column * side, side));
      sum += chain;
    }
  }
  digest[0] = chain;
  digest[1] = sum;
  return (const uint8_t *)digest;
}
