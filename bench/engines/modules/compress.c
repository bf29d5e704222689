// Makes a text of random words, compresses it by LZ77 with a hash table, expands it again, and hashes both results.
// It was written after the engines were tuned, to show what an unseen module gains. Do not tune them to it.

#include <stdint.h>

enum { BYTES_PER_COST = 5120, MAX_COST = 20, MAX_TEXT = BYTES_PER_COST * MAX_COST };
enum { WORDS = 512, MAX_WORD = 10, HASH_BITS = 12, MIN_MATCH = 4, MAX_RUN = 127, MAX_DISTANCE = 65535 };

static uint8_t words[WORDS][MAX_WORD], lengths[WORDS];
static uint8_t text[MAX_TEXT + MAX_WORD + 1], packed[2 * MAX_TEXT], expanded[MAX_TEXT];
static uint32_t latest[1 << HASH_BITS];

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 32) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd1342543de82ef95;
  return x ^ x >> 32;
}

static uint32_t read32(const uint8_t *from) {
  uint32_t value;
  __builtin_memcpy(&value, from, sizeof value);
  return value;
}

static void write_text(uint64_t seed, uint32_t size) {
  for (int w = 0; w < WORDS; w++) {
    uint64_t random = mix(++seed);
    lengths[w] = 2 + random % (MAX_WORD - 1);
    for (int i = 0; i < lengths[w]; i++) words[w][i] = 'a' + (random /= 26) % 26;
  }
  for (uint32_t at = 0; at < size;) {
    uint64_t random = mix(++seed);
    uint32_t w = (random % WORDS) * (random / WORDS % WORDS) / WORDS; // early words are commoner
    for (int i = 0; i < lengths[w]; i++) text[at++] = words[w][i];
    text[at++] = ' ';
  }
}

// A run of literals is its length and its bytes. A match is its length plus 128, and two bytes of distance.
static uint8_t *put_literals(uint8_t *out, uint32_t from, uint32_t to) {
  while (from < to) {
    uint32_t run = to - from < MAX_RUN ? to - from : MAX_RUN;
    *out++ = run;
    while (run--) *out++ = text[from++];
  }
  return out;
}

static uint32_t compress(uint32_t size) {
  for (int i = 0; i < 1 << HASH_BITS; i++) latest[i] = 0;
  uint8_t *out = packed;
  uint32_t done = 0;
  for (uint32_t at = 1; at + MIN_MATCH <= size;) {
    uint32_t head = read32(text + at), hash = head * 2654435761u >> (32 - HASH_BITS), earlier = latest[hash];
    latest[hash] = at;
    if (at - earlier > MAX_DISTANCE || read32(text + earlier) != head) {
      at++;
      continue;
    }
    uint32_t length = MIN_MATCH, distance = at - earlier;
    while (length < MAX_RUN && at + length < size && text[earlier + length] == text[at + length]) length++;
    out = put_literals(out, done, at);
    *out++ = 128 + length;
    *out++ = distance;
    *out++ = distance >> 8;
    done = at += length;
  }
  return put_literals(out, done, size) - packed;
}

static uint32_t expand(uint32_t size) {
  uint32_t to = 0;
  for (uint32_t at = 0; at < size;) {
    uint32_t token = packed[at++];
    if (token <= MAX_RUN) {
      while (token--) expanded[to++] = packed[at++];
      continue;
    }
    uint32_t from = to - (packed[at] | packed[at + 1] << 8);
    at += 2;
    for (token -= 128; token; token--) expanded[to++] = expanded[from++];
  }
  return to;
}

static uint64_t digest(const uint8_t *bytes, uint32_t size) {
  uint64_t hash = size;
  for (uint32_t i = 0; i + 4 <= size; i += 4) hash = (hash ^ read32(bytes + i)) * 0x100000001b3;
  return mix(hash);
}

const uint8_t *unit(uint64_t job0, uint64_t job1, uint64_t job2, uint64_t job3, uint64_t index, uint32_t cost) {
  static uint64_t output[2];
  if (cost > MAX_COST) __builtin_trap();
  uint32_t size = cost * BYTES_PER_COST;
  write_text(mix(mix(mix(mix(mix(index + 1) ^ job0) ^ job1) ^ job2) ^ job3), size);
  uint32_t packed_size = compress(size);
  if (expand(packed_size) != size) __builtin_trap();
  output[1] = digest(expanded, size);
  output[0] = mix(digest(packed, packed_size) ^ output[1]);
  return (const uint8_t *)output;
}
