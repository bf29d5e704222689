//go:build !purego

#include "textflag.h"

// An element's five limbs are in Z0-Z4, and a second one's in Z5-Z9. Z28 and Z29 are scratch.
#define MASK Z30
#define NINETEEN Z31

#define BEGIN \
	MOVQ $0x7ffffffffffff, DX; \
	VPBROADCASTQ DX, MASK; \
	MOVQ $19, DX; \
	VPBROADCASTQ DX, NINETEEN

#define LOAD(from, l0, l1, l2, l3, l4) \
	VMOVDQU64 (from), l0; \
	VMOVDQU64 64(from), l1; \
	VMOVDQU64 128(from), l2; \
	VMOVDQU64 192(from), l3; \
	VMOVDQU64 256(from), l4

#define STORE(to) \
	VMOVDQU64 Z0, (to); \
	VMOVDQU64 Z1, 64(to); \
	VMOVDQU64 Z2, 128(to); \
	VMOVDQU64 Z3, 192(to); \
	VMOVDQU64 Z4, 256(to); \
	VZEROUPPER

#define SPLIT(limb, carry) \
	VPSRLQ $51, limb, carry; \
	VPANDQ MASK, limb, limb

// CARRY takes limbs of any size, and leaves each under 2^51 + 19 * 2^13.
#define CARRY \
	SPLIT(Z0, Z10); \
	SPLIT(Z1, Z11); \
	SPLIT(Z2, Z12); \
	SPLIT(Z3, Z13); \
	SPLIT(Z4, Z14); \
	VPMADD52LUQ NINETEEN, Z14, Z0; \
	VPADDQ Z10, Z1, Z1; \
	VPADDQ Z11, Z2, Z2; \
	VPADDQ Z12, Z3, Z3; \
	VPADDQ Z13, Z4, Z4

#define ZERO(a, b, c) \
	VPXORQ a, a, a; \
	VPXORQ b, b, b; \
	VPXORQ c, c, c

#define TERM(a, b, low, high) \
	VPMADD52LUQ a, b, low; \
	VPMADD52HUQ a, b, high

// ROW adds a limb times the first element to five columns.
#define ROW(b, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	TERM(Z0, b, l0, h0); \
	TERM(Z1, b, l1, h1); \
	TERM(Z2, b, l2, h2); \
	TERM(Z3, b, l3, h3); \
	TERM(Z4, b, l4, h4)

// A high half starts at bit 52, so it counts twice in the next column.
#define JOIN(high, next) \
	VPADDQ high, high, high; \
	VPADDQ high, next, next

// FOLD adds 19 times the column that is five further on, since 2^255 is 19.
#define FOLD(column, further, limb) \
	VPSLLQ $4, further, Z28; \
	VPADDQ further, further, Z29; \
	VPADDQ column, further, limb; \
	VPADDQ Z28, Z29, Z28; \
	VPADDQ Z28, limb, limb

// MULTIPLY multiplies the first element by some limbs. Z10-Z18 gather the low 52 bits of each column's
// products, and Z19-Z27 the high ones. A column stays under 15 * 2^52, and a folded one under 2^61.
#define MULTIPLY(b0, b1, b2, b3, b4) \
	ZERO(Z10, Z11, Z12); \
	ZERO(Z13, Z14, Z15); \
	ZERO(Z16, Z17, Z18); \
	ZERO(Z19, Z20, Z21); \
	ZERO(Z22, Z23, Z24); \
	ZERO(Z25, Z26, Z27); \
	ROW(b0, Z10, Z11, Z12, Z13, Z14, Z19, Z20, Z21, Z22, Z23); \
	ROW(b1, Z11, Z12, Z13, Z14, Z15, Z20, Z21, Z22, Z23, Z24); \
	ROW(b2, Z12, Z13, Z14, Z15, Z16, Z21, Z22, Z23, Z24, Z25); \
	ROW(b3, Z13, Z14, Z15, Z16, Z17, Z22, Z23, Z24, Z25, Z26); \
	ROW(b4, Z14, Z15, Z16, Z17, Z18, Z23, Z24, Z25, Z26, Z27); \
	JOIN(Z19, Z11); \
	JOIN(Z20, Z12); \
	JOIN(Z21, Z13); \
	JOIN(Z22, Z14); \
	JOIN(Z23, Z15); \
	JOIN(Z24, Z16); \
	JOIN(Z25, Z17); \
	JOIN(Z26, Z18); \
	VPADDQ Z27, Z27, Z27; \
	FOLD(Z10, Z15, Z0); \
	FOLD(Z11, Z16, Z1); \
	FOLD(Z12, Z17, Z2); \
	FOLD(Z13, Z18, Z3); \
	FOLD(Z14, Z27, Z4); \
	CARRY

#define LOAD_BOTH \
	LOAD(AX, Z0, Z1, Z2, Z3, Z4); \
	LOAD(BX, Z5, Z6, Z7, Z8, Z9); \
	BEGIN

#define EACH(op, l0, l1, l2, l3, l4) \
	op l0, Z0, Z0; \
	op l1, Z1, Z1; \
	op l2, Z2, Z2; \
	op l3, Z3, Z3; \
	op l4, Z4, Z4

// func mul(out, a, b *element)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD_BOTH
	MULTIPLY(Z5, Z6, Z7, Z8, Z9)
	STORE(DI)
	RET

// func square(out, a *element, times int)
TEXT ·square(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ times+16(FP), CX
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	BEGIN

again:
	MULTIPLY(Z0, Z1, Z2, Z3, Z4)
	DECQ CX
	JG   again
	STORE(DI)
	RET

// func add(out, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD_BOTH
	EACH(VPADDQ, Z5, Z6, Z7, Z8, Z9)
	CARRY
	STORE(DI)
	RET

// func sub(out, a, b *element)
TEXT ·sub(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	LOAD_BOTH

	// Four times the prime keeps each limb above zero.
	MOVQ         $(4*(0x8000000000000-19)), DX
	VPBROADCASTQ DX, Z28
	VPSLLQ       $2, MASK, Z29
	EACH(VPADDQ, Z28, Z29, Z29, Z29, Z29)
	EACH(VPSUBQ, Z5, Z6, Z7, Z8, Z9)
	CARRY
	STORE(DI)
	RET
