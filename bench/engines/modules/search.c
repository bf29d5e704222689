// Recursion and calls: a search of a game's tree, and a count of the ways to place queens.

#include "common.h"

__attribute__((noinline)) static int32_t worth(uint64_t position) { return (int32_t)(mix(position) >> 48) - 32768; }

static int32_t best(uint64_t position, int depth, int32_t low, int32_t high) {
  if (depth == 0) return worth(position);
  for (int move = 1; move <= 4 && low < high; move++) {
    int32_t score = -best(position * 5 + move, depth - 1, -high, -low);
    if (score > low) low = score;
  }
  return low;
}

static uint32_t queens(uint32_t all, uint32_t columns, uint32_t left, uint32_t right) {
  if (columns == all) return 1;
  uint32_t ways = 0;
  for (uint32_t open = all & ~(columns | left | right); open; open &= open - 1) {
    uint32_t queen = open & -open;
    ways += queens(all, columns | queen, (left | queen) << 1, (right | queen) >> 1);
  }
  return ways;
}

static uint64_t round_of(uint64_t key) { return best(key, 7, -40000, 40000) + queens(255, 0, 1 << key % 8, 0); }
