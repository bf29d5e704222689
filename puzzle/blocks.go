package puzzle

import "crypto/sha256"

// HashBlocks sets sums[i] to the first 16 bytes of the SHA-256 of messages[i].
// 55 bytes are the most that fit one block of the hash.
func HashBlocks(messages [][55]byte, sums [][16]byte) {
	for i := range messages {
		sum := sha256.Sum256(messages[i][:])
		sums[i] = [16]byte(sum[:])
	}
}
