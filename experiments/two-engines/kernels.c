// A benchmark of scalar code: SHA-256, a sieve, an edit distance and a product of floats. The cost repeats them.
// It is built as matmul.c is, but without -msimd128.

#include "../../examples/matmul/matmul.h"

enum { TEXT = 2048, SIEVE = 16384, WORD = 96, SIDE = 24 };

static uint8_t text[TEXT], composite[SIEVE];
static uint32_t rounds[64];
static float a[SIDE][SIDE], b[SIDE][SIDE], c[SIDE][SIDE];

static uint64_t draw(uint64_t *state) {
  *state ^= *state << 13, *state ^= *state >> 7, *state ^= *state << 17;
  return *state;
}

static uint32_t turn(uint32_t x, int by) { return x >> by | x << (32 - by); }

static void compress(uint32_t h[8], const uint8_t *block) {
  uint32_t w[64], v[8];
  for (int i = 0; i < 16; i++) w[i] = block[4 * i] << 24 | block[4 * i + 1] << 16 | block[4 * i + 2] << 8 | block[4 * i + 3];
  for (int i = 16; i < 64; i++) {
    uint32_t x = w[i - 15], y = w[i - 2];
    w[i] = w[i - 16] + (turn(x, 7) ^ turn(x, 18) ^ x >> 3) + w[i - 7] + (turn(y, 17) ^ turn(y, 19) ^ y >> 10);
  }
  for (int i = 0; i < 8; i++) v[i] = h[i];
  for (int i = 0; i < 64; i++) {
    uint32_t first = v[7] + (turn(v[4], 6) ^ turn(v[4], 11) ^ turn(v[4], 25)) + ((v[4] & v[5]) ^ (~v[4] & v[6])) + rounds[i] + w[i];
    uint32_t second = (turn(v[0], 2) ^ turn(v[0], 13) ^ turn(v[0], 22)) + ((v[0] & v[1]) ^ (v[0] & v[2]) ^ (v[1] & v[2]));
    v[7] = v[6], v[6] = v[5], v[5] = v[4], v[4] = v[3] + first, v[3] = v[2], v[2] = v[1], v[1] = v[0], v[0] = first + second;
  }
  for (int i = 0; i < 8; i++) h[i] += v[i];
}

static uint32_t primes(void) {
  uint32_t count = 0;
  __builtin_memset(composite, 0, SIEVE);
  for (int n = 2; n < SIEVE; n++) {
    if (composite[n]) continue;
    count++;
    for (int multiple = 2 * n; multiple < SIEVE; multiple += n) composite[multiple] = 1;
  }
  return count;
}

static int least(int x, int y) { return x < y ? x : y; }

static uint32_t distance(const uint8_t *from, const uint8_t *to) {
  int row[WORD + 1];
  for (int j = 0; j <= WORD; j++) row[j] = j;
  for (int i = 1; i <= WORD; i++) {
    int corner = row[0]++;
    for (int j = 1; j <= WORD; j++) {
      int best = least(least(row[j], row[j - 1]) + 1, corner + (from[i - 1] % 4 != to[j - 1] % 4));
      corner = row[j], row[j] = best;
    }
  }
  return row[WORD];
}

static float product(uint64_t *state) {
  float trace = 0;
  for (int i = 0; i < SIDE; i++)
    for (int j = 0; j < SIDE; j++) a[i][j] = (int)(draw(state) & 255) / 64.f, b[i][j] = (int)(draw(state) & 255) / 64.f;
  for (int i = 0; i < SIDE; i++) {
    for (int j = 0; j < SIDE; j++)
      for (int k = 0; k < SIDE; k++) c[i][j] += a[i][k] * b[k][j];
    trace += c[i][draw(state) % SIDE];
  }
  return trace;
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost) {
  static uint32_t h[8];
  uint64_t state = (job0 ^ job1 ^ job2 ^ job3) + index * 0x9e3779b97f4a7c15 | 1;
  for (int i = 0; i < 64; i++) rounds[i] = draw(&state);
  for (uint32_t round = 0; round < cost; round++) {
    for (int i = 0; i < TEXT; i++) text[i] = draw(&state);
    h[0] += primes(), h[1] += distance(text, text + WORD), h[2] += (uint32_t)(int)product(&state);
    for (int at = 0; at < TEXT; at += 64) compress(h, text + at);
  }
  return (const uint8_t *)h;
}
