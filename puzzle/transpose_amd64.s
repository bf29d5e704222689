//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These move data between records that lie end to end and the lanes of
// AVX-512. Lane 4k+j is record 4j+k, in both directions, because that order
// needs no shuffle across the four quarters of a register.

// TRANSPOSE transposes Z0-Z3 as a 4 by 4 matrix of words in each quarter.
#define TRANSPOSE \
	VPUNPCKLDQ Z1, Z0, Z4; \
	VPUNPCKHDQ Z1, Z0, Z5; \
	VPUNPCKLDQ Z3, Z2, Z6; \
	VPUNPCKHDQ Z3, Z2, Z7; \
	VPUNPCKLQDQ Z6, Z4, Z0; \
	VPUNPCKHQDQ Z6, Z4, Z1; \
	VPUNPCKLQDQ Z7, Z5, Z2; \
	VPUNPCKHQDQ Z7, Z5, Z3

// LOAD_FOUR reads 16 bytes from each of the next four records, orders them by
// Z8, and sets the bits of Z9. CX is the size of a record, and DX three times that.
#define LOAD_FOUR(x, z) \
	VMOVDQU (SI), x; \
	VINSERTI32X4 $1, (SI)(CX*1), z, z; \
	VINSERTI32X4 $2, (SI)(CX*2), z, z; \
	VINSERTI32X4 $3, (SI)(DX*1), z, z; \
	LEAQ (SI)(CX*4), SI; \
	VPSHUFB Z8, z, z; \
	VPORD Z9, z, z

#define STORE_ALL \
	VMOVDQU32 Z0, (DI); \
	VMOVDQU32 Z1, 64(DI); \
	VMOVDQU32 Z2, 128(DI); \
	VMOVDQU32 Z3, 192(DI); \
	VZEROUPPER

// func loadWords(words *[Lanes]uint32, first *byte, recordSize uintptr, r *reading)
TEXT ·loadWords(SB), NOSPLIT, $0-32
	MOVQ            words+0(FP), DI
	MOVQ            first+8(FP), SI
	MOVQ            recordSize+16(FP), CX
	MOVQ            r+24(FP), AX
	LEAQ            (CX)(CX*2), DX
	VBROADCASTI32X4 reading_order(AX), Z8
	VBROADCASTI32X4 reading_padding(AX), Z9
	LOAD_FOUR(X0, Z0)
	LOAD_FOUR(X1, Z1)
	LOAD_FOUR(X2, Z2)
	LOAD_FOUR(X3, Z3)
	TRANSPOSE
	STORE_ALL
	RET

// func storeSums(sums *[Lanes]Output, b *block, r *reading)
TEXT ·storeSums(SB), NOSPLIT, $0-24
	MOVQ            sums+0(FP), DI
	MOVQ            b+8(FP), SI
	MOVQ            r+16(FP), AX
	VBROADCASTI32X4 reading_order(AX), Z8
	VMOVDQU32       (SI), Z0
	VMOVDQU32       64(SI), Z1
	VMOVDQU32       128(SI), Z2
	VMOVDQU32       192(SI), Z3
	TRANSPOSE
	VPSHUFB         Z8, Z0, Z0
	VPSHUFB         Z8, Z1, Z1
	VPSHUFB         Z8, Z2, Z2
	VPSHUFB         Z8, Z3, Z3
	STORE_ALL
	RET
