// Tables of bytes and integers: the edit distance of two strings, and a sieve.

#include "common.h"

enum { LENGTH = 128, NUMBERS = 8192 };

static uint8_t first[LENGTH], second[LENGTH], struck[NUMBERS];
static int32_t table[LENGTH + 1][LENGTH + 1];

static int32_t least(int32_t a, int32_t b) { return a < b ? a : b; }

static uint64_t round_of(uint64_t key) {
  for (int i = 0; i < LENGTH; i++) first[i] = mix(key + i) & 3, second[i] = mix(key - i) >> 62;
  for (int i = 0; i <= LENGTH; i++) table[i][0] = table[0][i] = i;
  for (int a = 1; a <= LENGTH; a++) {
    for (int b = 1; b <= LENGTH; b++) {
      table[a][b] = least(least(table[a - 1][b], table[a][b - 1]) + 1, table[a - 1][b - 1] + (first[a - 1] != second[b - 1]));
    }
  }
  for (int n = 0; n < NUMBERS; n++) struck[n] = 0;
  for (int n = 2; n < NUMBERS; n++) {
    if (struck[n]) continue;
    key = key * 31 + n;
    for (int multiple = 2 * n; multiple < NUMBERS; multiple += n) struck[multiple] = 1;
  }
  return key + table[LENGTH][LENGTH];
}
