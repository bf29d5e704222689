// Takes a cost and a number of units, and prints the least nanoseconds that a unit took.

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost);

static long long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}

int main(int count, char **arguments) {
  if (count != 3) return 1;
  long long least = INT64_MAX;
  for (int index = 0; index < atoi(arguments[2]); index++) {
    long long start = now();
    unit(0, 0, 0, 0, index, atoi(arguments[1]));
    long long took = now() - start;
    if (took < least) least = took;
  }
  printf("%lld\n", least);
}
