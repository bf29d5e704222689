#include <stdint.h>

// unit computes one unit of a job, and returns the address of its 16 bytes of output.
// The job's 32 bytes come as four little-endian words.
const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost);
