//go:build !amd64 || purego

package puzzle

import "context"

func chainWidth() int { return 1 }

func (c chain) compute(ctx context.Context, units []Unit, outputs []Output) {
	c.oneByOne(ctx, units, outputs)
}

func hashSome(messages []message, sums []Output) { hashOneByOne(messages, sums) }

func hashPadded(messages []Short, sums [][16]byte, list []uint8, _ int) {
	hashListed(messages, sums, list)
}

func encrypt(key *[32]byte, blocks [][16]byte) { encryptByLibrary(key, blocks) }
