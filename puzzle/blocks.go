package puzzle

import "crypto/sha256"

// HashBlocks sets sums[i] to the first 16 bytes of the SHA-256 of messages[i].
// 55 bytes are the most that fit one block of the hash. It is fastest on a
// multiple of [Lanes] messages, and panics if sums is shorter than messages.
func HashBlocks(messages [][55]byte, sums [][16]byte) {
	sums = sums[:len(messages):len(sums)]
	for first := 0; first < len(messages); first += Lanes {
		end := min(first+Lanes, len(messages))
		hashSome(messages[first:end], sums[first:end])
	}
}

// hashOneByOne hashes messages without the processor's help.
func hashOneByOne(messages []message, sums []Output) {
	for i := range messages {
		sum := sha256.Sum256(messages[i][:])
		sums[i] = Output(sum[:])
	}
}
