// A switch in a loop: a small machine runs a random program, with a hash table for its memory.

#include "common.h"

enum { LENGTH = 256, SLOTS = 4096 };

static struct { uint8_t op, to, from, constant; } program[LENGTH];
static uint32_t registers[8], keys[SLOTS], values[SLOTS];

static uint32_t *slot(uint32_t key) {
  key = key % 1500 + 1;
  uint32_t at = key * 2654435761u >> 20;
  while (keys[at] && keys[at] != key) at = (at + 1) % SLOTS;
  keys[at] = key;
  return &values[at];
}

static uint64_t round_of(uint64_t key) {
  for (int i = 0; i < SLOTS; i++) keys[i] = values[i] = 0;
  for (int i = 0; i < LENGTH; i++) {
    uint64_t drawn = mix(key + i);
    program[i].op = drawn & 7, program[i].to = drawn >> 8 & 7, program[i].from = drawn >> 16 & 7, program[i].constant = drawn >> 24;
    registers[i % 8] = drawn >> 32;
  }
  for (uint32_t step = 0, at = 0; step < 12000; step++, at = (at + 1) % LENGTH) {
    uint32_t *to = &registers[program[at].to], from = registers[program[at].from];
    switch (program[at].op) {
      case 0: *to += from; break;
      case 1: *to ^= from >> 3; break;
      case 2: *to = *to * 33 + program[at].constant; break;
      case 3: *to -= from << 5; break;
      case 4: *to += *slot(from); break;
      case 5: *slot(*to) = from; break;
      case 6: *to = *to << 7 | *to >> 25; break;
      default: key = key * 31 + from;
    }
  }
  return key;
}
