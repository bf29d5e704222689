// Floats: heat that spreads over a plate, products of a matrix and a vector, and points that escape from a fractal.

#include "common.h"

enum { SIDE = 48 };

static float plate[2][SIDE][SIDE];
static double matrix[SIDE][SIDE], vector[2][SIDE];

static double draw(uint64_t key) { return (double)(int32_t)(mix(key) >> 40) * 0x1p-24; }

static uint64_t round_of(uint64_t key) {
  for (int y = 0; y < SIDE; y++) {
    vector[0][y] = draw(key++);
    for (int x = 0; x < SIDE; x++) plate[0][y][x] = plate[1][y][x] = matrix[y][x] = draw(key++);
  }
  for (int step = 0; step < 12; step++) {
    float(*from)[SIDE] = plate[step & 1], (*to)[SIDE] = plate[~step & 1];
    for (int y = 1; y < SIDE - 1; y++) {
      for (int x = 1; x < SIDE - 1; x++) to[y][x] = 0.2f * (from[y][x] + from[y - 1][x] + from[y + 1][x] + from[y][x - 1] + from[y][x + 1]);
    }
    for (int y = 0; y < SIDE; y++) {
      double sum = 0;
      for (int x = 0; x < SIDE; x++) sum += matrix[y][x] * vector[step & 1][x];
      vector[~step & 1][y] = sum / 24;
    }
  }
  for (int i = 0; i < 2 * SIDE; i++) {
    double real = plate[0][i / 2][7] - 1, imaginary = vector[0][i / 2] * (i & 1), x = 0, y = 0;
    int turns = 0;
    for (; turns < 64 && x * x + y * y < 4; turns++) {
      double next = x * x - y * y + real;
      y = 2 * x * y + imaginary, x = next;
    }
    key = key * 31 + turns + (int64_t)(x * 1e6);
  }
  return key;
}
