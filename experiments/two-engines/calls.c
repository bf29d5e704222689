// A benchmark of calls and branches: a search tree, a quicksort with a comparison by pointer, and the queens. The cost repeats them.
// It is built as matmul.c is, but without -msimd128.

#include "../../examples/matmul/matmul.h"

enum { KEYS = 512, QUEENS = 7 };

typedef struct node {
  uint32_t key;
  struct node *left, *right;
} node;

static node nodes[KEYS];
static uint32_t keys[KEYS];

__attribute__((noinline)) static node *insert(node *root, node *fresh) {
  if (!root) return fresh;
  if (fresh->key < root->key) root->left = insert(root->left, fresh);
  else root->right = insert(root->right, fresh);
  return root;
}

static uint32_t depths(const node *n, uint32_t depth) { return n ? depth + depths(n->left, depth + 1) + depths(n->right, depth + 1) : 0; }

static int rising(const uint32_t *a, const uint32_t *b) { return *a < *b; }
static int falling(const uint32_t *a, const uint32_t *b) { return *a > *b; }

static void sort(uint32_t *from, int count, int (*before)(const uint32_t *, const uint32_t *)) {
  if (count < 2) return;
  int low = 0;
  for (int i = 0; i < count; i++) {
    if (i < count - 1 && !before(from + i, from + count - 1)) continue;
    uint32_t kept = from[i];
    from[i] = from[low], from[low++] = kept;
  }
  sort(from, low - 1, before);
  sort(from + low, count - low, before);
}

static uint32_t queens(uint32_t columns, uint32_t left, uint32_t right) {
  const uint32_t all = (1 << QUEENS) - 1;
  uint32_t ways = columns == all;
  for (uint32_t free = all & ~(columns | left | right); free; free &= free - 1) {
    uint32_t bit = 1 << __builtin_ctz(free);
    ways += queens(columns | bit, (left | bit) << 1, (right | bit) >> 1);
  }
  return ways;
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost) {
  static uint32_t digest[4];
  uint64_t state = (job0 ^ job1 ^ job2 ^ job3) + index;
  for (uint32_t round = 0; round < cost; round++) {
    node *root = 0;
    for (int i = 0; i < KEYS; i++) {
      state = state * 0xd1342543de82ef95 + 1;
      nodes[i] = (node){keys[i] = state >> 32};
      root = insert(root, nodes + i);
    }
    sort(keys, KEYS, state >> 63 ? rising : falling);
    digest[0] += depths(root, 0), digest[1] += queens(1 << keys[0] % QUEENS, 0, 0), digest[2] ^= keys[KEYS / 2];
  }
  return (const uint8_t *)digest;
}
