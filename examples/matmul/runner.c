// A runner: it answers a host's requests with unit(), built for this processor.
// Nothing here is about matrices, so it links with any benchmark in C. It assumes a little-endian machine.
//
// Samples come as many requests of one unit each. So it flushes only when no request is left,
// and does its own hex: otherwise a quick unit would take longer to ask for than to compute.

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "matmul.h"

enum { JOB_BYTES = 32, OUTPUT_BYTES = 16 };

static int value_of(char digit) { return digit <= '9' ? digit - '0' : (digit | ' ') - 'a' + 10; }

static void print(const uint8_t *output) {
  char line[2 * OUTPUT_BYTES + 1];
  for (int i = 0; i < OUTPUT_BYTES; i++) {
    line[2 * i] = "0123456789abcdef"[output[i] >> 4];
    line[2 * i + 1] = "0123456789abcdef"[output[i] & 15];
  }
  line[2 * OUTPUT_BYTES] = '\n';
  fwrite(line, 1, sizeof line, stdout);
}

// answer takes a line of JOB COST FIRST COUNT.
static void answer(char *request) {
  if (strlen(request) < 2 * JOB_BYTES) exit(1);
  uint64_t job[4];
  for (int i = 0; i < JOB_BYTES; i++) ((uint8_t *)job)[i] = value_of(request[2 * i]) << 4 | value_of(request[2 * i + 1]);
  char *rest = request + 2 * JOB_BYTES;
  uint32_t cost = strtoul(rest, &rest, 10);
  uint64_t first = strtoull(rest, &rest, 10);
  uint64_t count = strtoull(rest, &rest, 10);
  for (uint64_t i = 0; i < count; i++) print(unit(job[0], job[1], job[2], job[3], first + i, cost));
}

int main(void) {
  char input[8192];
  ssize_t got, held = 0;
  while ((got = read(STDIN_FILENO, input + held, sizeof input - held)) > 0) {
    char *next = input, *end = input + held + got;
    for (char *newline; (newline = memchr(next, '\n', end - next)); next = newline + 1) {
      *newline = 0;
      answer(next);
    }
    fflush(stdout);
    held = end - next;
    memmove(input, next, held);
  }
  return 0;
}
