// What the modules here share. Each defines round_of, which does one unit of cost from a key and returns a hash.

#include <stdint.h>

static uint64_t round_of(uint64_t key);

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 32) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd1342543de82ef95;
  return x ^ x >> 32;
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost) {
  static uint64_t digest[2];
  digest[0] = digest[1] = mix(mix(mix(mix(mix(index + 1) ^ job0) ^ job1) ^ job2) ^ job3);
  for (uint32_t round = 0; round < cost; round++) {
    digest[0] = mix(digest[0] ^ round_of(digest[0]));
    digest[1] += digest[0];
  }
  return (const uint8_t *)digest;
}
