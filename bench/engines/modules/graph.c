// A graph walk: the shortest paths in a random graph, with a binary heap.

#include "common.h"

enum { NODES = 601, DEGREE = 5 };

static struct { uint32_t to, length; } edges[NODES][DEGREE];
typedef struct { uint32_t distance, node; } entry;
static entry heap[NODES * DEGREE + 1];
static uint32_t distance[NODES], size;

static void push(entry e) {
  uint32_t at = size++;
  for (; at > 0 && heap[(at - 1) / 2].distance > e.distance; at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
  heap[at] = e;
}

static entry pop(void) {
  entry top = heap[0], last = heap[--size];
  uint32_t at = 0;
  for (uint32_t child; (child = 2 * at + 1) < size; at = child) {
    if (child + 1 < size && heap[child + 1].distance < heap[child].distance) child++;
    if (heap[child].distance >= last.distance) break;
    heap[at] = heap[child];
  }
  heap[at] = last;
  return top;
}

static uint64_t round_of(uint64_t key) {
  for (int node = 0; node < NODES; node++) {
    distance[node] = UINT32_MAX;
    for (int i = 0; i < DEGREE; i++) {
      uint64_t drawn = mix(key++);
      edges[node][i].to = (uint32_t)drawn % NODES;
      edges[node][i].length = 1 + (uint32_t)(drawn >> 32) % 1000;
    }
  }
  distance[0] = 0;
  for (push((entry){0, 0}); size > 0;) {
    entry e = pop();
    if (e.distance > distance[e.node]) continue;
    key = key * 31 + e.node;
    for (int i = 0; i < DEGREE; i++) {
      uint32_t to = edges[e.node][i].to, far = e.distance + edges[e.node][i].length;
      if (far < distance[to]) distance[to] = far, push((entry){far, to});
    }
  }
  return key;
}
