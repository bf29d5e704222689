//go:build !purego

#include "textflag.h"

// AES-256 as in FIPS 197 on the processor's AES instructions.

// NEXT_KEY makes round key i in place of the one before last (section 5.2).
// word picks which of VAESKEYGENASSIST's results it needs.
#define NEXT_KEY(i, key, last, constant, word) \
	VAESKEYGENASSIST $constant, last, X2; \
	VPSHUFD $word, X2, X2; \
	VPSLLDQ $4, key, X3; \
	VPXOR X3, key, key; \
	VPSLLDQ $8, key, X3; \
	VPXOR X3, key, key; \
	VPXOR X2, key, key; \
	VMOVDQU key, (16*(i))(SP)

#define EVEN_KEY(i, constant) NEXT_KEY(i, X0, X1, constant, 0xff)
#define TWO_KEYS(i, constant) EVEN_KEY(i, constant); NEXT_KEY(i+1, X1, X0, 0, 0xaa)

#define ROUND(i) VAESENC (16*i)(SP), X0, X0

// func encryptDirectly(key *[32]byte, blocks [][16]byte)
TEXT ·encryptDirectly(SB), NOSPLIT, $240-32
	MOVQ    key+0(FP), SI
	MOVQ    blocks_base+8(FP), DI
	MOVQ    blocks_len+16(FP), CX
	VMOVDQU (SI), X0
	VMOVDQU 16(SI), X1
	VMOVDQU X0, (SP)
	VMOVDQU X1, 16(SP)
	TWO_KEYS(2, 0x01)
	TWO_KEYS(4, 0x02)
	TWO_KEYS(6, 0x04)
	TWO_KEYS(8, 0x08)
	TWO_KEYS(10, 0x10)
	TWO_KEYS(12, 0x20)
	EVEN_KEY(14, 0x40)
	JMP     next

block:
	VMOVDQU     (DI), X0
	VPXOR       (SP), X0, X0
	ROUND(1); ROUND(2); ROUND(3); ROUND(4); ROUND(5); ROUND(6); ROUND(7)
	ROUND(8); ROUND(9); ROUND(10); ROUND(11); ROUND(12); ROUND(13)
	VAESENCLAST (16*14)(SP), X0, X0
	VMOVDQU     X0, (DI)
	ADDQ        $16, DI

next:
	DECQ CX
	JGE  block
	RET
