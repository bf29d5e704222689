// A runner: it answers a host's requests with unit(), built for this processor.
// Nothing here is about matrices, so it links with any benchmark in C. It assumes a little-endian machine.

#include <inttypes.h>
#include <stdio.h>

#include "matmul.h"

int main(void) {
  char hex[65];
  uint32_t cost;
  uint64_t first, count;
  while (scanf("%64s %" SCNu32 " %" SCNu64 " %" SCNu64, hex, &cost, &first, &count) == 4) {
    uint64_t job[4];
    for (int i = 0; i < 32; i++) sscanf(hex + 2 * i, "%2" SCNx8, (uint8_t *)job + i);
    for (uint64_t i = 0; i < count; i++) {
      const uint8_t *output = unit(job[0], job[1], job[2], job[3], first + i, cost);
      for (int at = 0; at < 16; at++) printf("%02x", output[at]);
      putchar('\n');
    }
    fflush(stdout);
  }
  return 0;
}
