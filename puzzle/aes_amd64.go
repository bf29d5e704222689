//go:build !purego

package puzzle

import "golang.org/x/sys/cpu"

var haveAES = cpu.X86.HasAES && cpu.X86.HasAVX

// encrypt encrypts each block in place with AES-256. Every key is public and
// used once, and crypto/aes takes longer to prepare and allocate a cipher than
// to draw a validator's picks with it.
func encrypt(key *[32]byte, blocks [][16]byte) {
	if haveAES {
		encryptDirectly(key, blocks)
	} else {
		encryptByLibrary(key, blocks)
	}
}

//go:noescape
func encryptDirectly(key *[32]byte, blocks [][16]byte)
