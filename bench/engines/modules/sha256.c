// Hashing: the rounds of SHA-256, with constants of its own.

#include "common.h"

static uint32_t constants[64], state[8], words[64];

static uint32_t turn(uint32_t x, int by) { return x >> by | x << (32 - by); }

__attribute__((noinline)) static void compress(void) {
  for (int i = 16; i < 64; i++) {
    uint32_t x = words[i - 15], y = words[i - 2];
    words[i] = words[i - 16] + (turn(x, 7) ^ turn(x, 18) ^ x >> 3) + words[i - 7] + (turn(y, 17) ^ turn(y, 19) ^ y >> 10);
  }
  uint32_t a = state[0], b = state[1], c = state[2], d = state[3], e = state[4], f = state[5], g = state[6], h = state[7];
  for (int i = 0; i < 64; i++) {
    uint32_t first = h + (turn(e, 6) ^ turn(e, 11) ^ turn(e, 25)) + ((e & f) ^ (~e & g)) + constants[i] + words[i];
    uint32_t second = (turn(a, 2) ^ turn(a, 13) ^ turn(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    h = g, g = f, f = e, e = d + first, d = c, c = b, b = a, a = first + second;
  }
  state[0] += a, state[1] += b, state[2] += c, state[3] += d, state[4] += e, state[5] += f, state[6] += g, state[7] += h;
}

static uint64_t round_of(uint64_t key) {
  for (int i = 0; i < 64; i++) constants[i] = words[i] = state[i % 8] = mix(key + i);
  for (int block = 0; block < 200; block++) {
    for (int i = 0; i < 16; i++) words[i] ^= state[i % 8];
    compress();
  }
  return (uint64_t)state[0] << 32 | state[7];
}
