//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 as in FIPS 180-4, section 6.2.2, on 16 lanes of AVX-512.
// Z0-Z7 hold the working variables, Z8-Z10 are scratch, and Z16-Z31 hold the
// last 16 words of the message schedule.

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// ADD_SIGMA adds to sum the XOR of three rotations or shifts of x.
#define ADD_SIGMA(x, r1, r2, op3, r3, sum) \
	VPRORD $r1, x, Z8; \
	VPRORD $r2, x, Z9; \
	op3 $r3, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD Z8, sum, sum

// ADD_LOGIC adds to sum a bitwise function of x, y and z.
#define ADD_LOGIC(table, x, y, z, sum) \
	VMOVDQA32 x, Z8; \
	VPTERNLOGD table, z, y, Z8; \
	VPADDD Z8, sum, sum

// ROUND leaves the new e in h and the new a in d, so the next round renames
// the registers instead of moving them. DX points at the round constants.
//
// Each round waits for the e of the last. So d is added early, and taken off
// again for a: one more instruction, and one fewer between one e and the next.
//
// The extend steps turn word t of the schedule into word t+16. They lie between
// the others to give the processor something to do while it waits.
#define ROUND(i, extend, w, w1, w9, w14, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(DX), w, Z8; \
	VPADDD Z8, h, h; \
	VPADDD d, h, h; \
	extend(ADD(w9, w)); \
	ADD_LOGIC(CHOOSE, e, f, g, h); \
	extend(ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w)); \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPSUBD d, h, d; \
	ADD_LOGIC(MAJORITY, a, b, c, d); \
	extend(ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w)); \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, d)

#define SIXTEEN_ROUNDS(extend) \
	ROUND(0, extend, Z16, Z17, Z25, Z30, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	ROUND(1, extend, Z17, Z18, Z26, Z31, Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6); \
	ROUND(2, extend, Z18, Z19, Z27, Z16, Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5); \
	ROUND(3, extend, Z19, Z20, Z28, Z17, Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4); \
	ROUND(4, extend, Z20, Z21, Z29, Z18, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	ROUND(5, extend, Z21, Z22, Z30, Z19, Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6); \
	ROUND(6, extend, Z22, Z23, Z31, Z20, Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5); \
	ROUND(7, extend, Z23, Z24, Z16, Z21, Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4); \
	ROUND(8, extend, Z24, Z25, Z17, Z22, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	ROUND(9, extend, Z25, Z26, Z18, Z23, Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6); \
	ROUND(10, extend, Z26, Z27, Z19, Z24, Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5); \
	ROUND(11, extend, Z27, Z28, Z20, Z25, Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4); \
	ROUND(12, extend, Z28, Z29, Z21, Z26, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	ROUND(13, extend, Z29, Z30, Z22, Z27, Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6); \
	ROUND(14, extend, Z30, Z31, Z23, Z28, Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5); \
	ROUND(15, extend, Z31, Z16, Z24, Z29, Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4)

#define ADD(x, sum) VPADDD x, sum, sum
#define DO(step) step
#define SKIP(step)

// TRANSPOSE transposes a 4 by 4 matrix of words in each quarter of four
// registers. Between records and words it puts record 4j+k in lane 4k+j, and
// back again, which needs no shuffle across quarters.
#define TRANSPOSE(p, q, r, s) \
	VPUNPCKLDQ q, p, Z0; \
	VPUNPCKHDQ q, p, Z1; \
	VPUNPCKLDQ s, r, Z2; \
	VPUNPCKHDQ s, r, Z3; \
	VPUNPCKLQDQ Z2, Z0, p; \
	VPUNPCKHQDQ Z2, Z0, q; \
	VPUNPCKLQDQ Z3, Z1, r; \
	VPUNPCKHQDQ Z3, Z1, s

// LOAD_FOUR reads 16 bytes from each of the four records at BX, orders them by
// Z8, and sets the bits of Z9. R10 is the size of a record, and R11 three times that.
#define LOAD_FOUR(w) \
	VBROADCASTI32X4 (BX), w; \
	VINSERTI32X4 $1, (BX)(R10*1), w, w; \
	VINSERTI32X4 $2, (BX)(R10*2), w, w; \
	VINSERTI32X4 $3, (BX)(R11*1), w, w; \
	LEAQ (BX)(R10*4), BX; \
	VPSHUFB Z8, w, w; \
	VPORD Z9, w, w

// LOAD_QUARTER reads four words of every block as the quarter at R9 says, and
// moves R9 to the next quarter. R8 points at the records.
#define LOAD_QUARTER(p, q, r, s) \
	MOVQ quarter_offset(R9), BX; \
	ADDQ R8, BX; \
	VBROADCASTI32X4 quarter_order(R9), Z8; \
	VBROADCASTI32X4 quarter_padding(R9), Z9; \
	ADDQ $quarter__size, R9; \
	LOAD_FOUR(p); LOAD_FOUR(q); LOAD_FOUR(r); LOAD_FOUR(s); \
	TRANSPOSE(p, q, r, s)

// STORE_HALF writes four words of every hash, ordering their bytes by Z8.
#define STORE_FOUR(w, offset) VPSHUFB Z8, w, w; VMOVDQU32 w, (offset)(DI)
#define STORE_HALF(half, p, q, r, s) \
	TRANSPOSE(p, q, r, s); \
	STORE_FOUR(p, half); STORE_FOUR(q, half+64); STORE_FOUR(r, half+128); STORE_FOUR(s, half+192)

// EACH_VARIABLE applies do to each working variable and the word that it feeds.
#define EACH_VARIABLE(do) \
	do(0, Z0, Z16); do(1, Z1, Z17); do(2, Z2, Z18); do(3, Z3, Z19); \
	do(4, Z4, Z20); do(5, Z5, Z21); do(6, Z6, Z22); do(7, Z7, Z23)

#define START(i, v, w) VPBROADCASTD (constants_initial+4*i)(SI), v
#define FINISH(i, v, w) VPADDD.BCST (constants_initial+4*i)(SI), v, w

// func hashLanes(h *hashes, records *byte, f *format, c *constants, steps uint32)
TEXT ·hashLanes(SB), NOSPLIT, $0-36
	MOVQ h+0(FP), DI
	MOVQ records+8(FP), R8
	MOVQ f+16(FP), R9
	MOVQ c+24(FP), SI
	MOVL steps+32(FP), CX
	MOVQ format_size(R9), R10
	LEAQ (R10)(R10*2), R11
	ADDQ $format_quarters, R9
	LOAD_QUARTER(Z16, Z17, Z18, Z19)
	LOAD_QUARTER(Z20, Z21, Z22, Z23)
	LOAD_QUARTER(Z24, Z25, Z26, Z27)
	LOAD_QUARTER(Z28, Z29, Z30, Z31)

step:
	EACH_VARIABLE(START)
	LEAQ constants_rounds(SI), DX
	MOVL $3, BX

rounds:
	SIXTEEN_ROUNDS(DO)
	ADDQ $64, DX
	DECL BX
	JNZ  rounds
	SIXTEEN_ROUNDS(SKIP)

	// The next block is the hash, a one bit, zeros, and the length in bits.
	EACH_VARIABLE(FINISH)
	MOVL         $0x80000000, AX
	VPBROADCASTD AX, Z24
	VPXORD       Z25, Z25, Z25
	VPXORD       Z26, Z26, Z26
	VPXORD       Z27, Z27, Z27
	VPXORD       Z28, Z28, Z28
	VPXORD       Z29, Z29, Z29
	VPXORD       Z30, Z30, Z30
	MOVL         $256, AX
	VPBROADCASTD AX, Z31
	DECL         CX
	JNZ          step

	VBROADCASTI32X4 ·bigEndian(SB), Z8
	STORE_HALF(hashes_first, Z16, Z17, Z18, Z19)
	STORE_HALF(hashes_second, Z20, Z21, Z22, Z23)
	VZEROUPPER
	RET
