// A benchmark of floats: 32 bodies that attract each other. The cost is the number of steps in time, in fours.
// No engine was tuned to it. It is built as matmul.c is, and as a runner with -ffp-contract=off.

#include "../../examples/matmul/matmul.h"

enum { BODIES = 32, AXES = 3, STEPS_A_COST = 4 };

static double place[BODIES][AXES], speed[BODIES][AXES], mass[BODIES];

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 32) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd1342543de82ef95;
  return x ^ x >> 32;
}

static double draw(uint64_t *state) { return (double)(mix(++*state) >> 11) * 0x1p-53; }

static void advance(double time) {
  const double softening = 0.01;
  for (int a = 0; a < BODIES; a++) {
    for (int b = a + 1; b < BODIES; b++) {
      double gap[AXES], square = softening;
      for (int axis = 0; axis < AXES; axis++) {
        gap[axis] = place[a][axis] - place[b][axis];
        square += gap[axis] * gap[axis];
      }
      double pull = time / (square * __builtin_sqrt(square));
      for (int axis = 0; axis < AXES; axis++) {
        speed[a][axis] -= gap[axis] * mass[b] * pull;
        speed[b][axis] += gap[axis] * mass[a] * pull;
      }
    }
  }
  for (int a = 0; a < BODIES; a++) {
    for (int axis = 0; axis < AXES; axis++) place[a][axis] += time * speed[a][axis];
  }
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost) {
  uint64_t state = mix(mix(mix(mix(mix(index + 1) ^ job0) ^ job1) ^ job2) ^ job3);
  for (int a = 0; a < BODIES; a++) {
    mass[a] = draw(&state);
    for (int axis = 0; axis < AXES; axis++) place[a][axis] = draw(&state), speed[a][axis] = 0;
  }
  for (uint32_t step = 0; step < STEPS_A_COST * cost; step++) advance(0.01);

  static uint64_t digest[2];
  digest[0] = digest[1] = 0;
  for (int a = 0; a < BODIES; a++) {
    for (int axis = 0; axis < AXES; axis++) {
      uint64_t bits;
      __builtin_memcpy(&bits, &place[a][axis], sizeof bits);
      digest[0] = mix(digest[0] ^ bits);
      digest[1] += digest[0];
    }
  }
  return (const uint8_t *)digest;
}
