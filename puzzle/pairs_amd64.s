//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 on the processor's SHA extensions. One chain leaves them idle while
// each round waits for the last, so two chains take turns. The first has its
// state in X1-X2 and its message schedule in X3-X6, the second in X7-X12.

// FOUR_ROUNDS uses the words in w and the constants in X13.
#define FOUR_ROUNDS(abef, cdgh, w) \
	MOVO X13, X0; \
	PADDD w, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND turns words t to t+3 of the schedule into words t+16 to t+19.
#define EXTEND(w, w4, w8, w12) \
	SHA256MSG1 w4, w; \
	MOVO w12, X14; \
	PALIGNR $4, w8, X14; \
	PADDD X14, w; \
	SHA256MSG2 w12, w

#define NOTHING(w, w4, w8, w12)

#define BOTH(i, a, b) \
	MOVOU (16*i)(DX), X13; \
	FOUR_ROUNDS(X1, X2, a); \
	FOUR_ROUNDS(X7, X8, b)

// SIXTEEN_ROUNDS applies then to each four words once their rounds have used them.
#define SIXTEEN_ROUNDS(then) \
	BOTH(0, X3, X9); then(X3, X4, X5, X6); then(X9, X10, X11, X12); \
	BOTH(1, X4, X10); then(X4, X5, X6, X3); then(X10, X11, X12, X9); \
	BOTH(2, X5, X11); then(X5, X6, X3, X4); then(X11, X12, X9, X10); \
	BOTH(3, X6, X12); then(X6, X3, X4, X5); then(X12, X9, X10, X11); \
	ADDQ $64, DX

// FINISH puts the hash in w and w4. X13 and X14 hold the initial state.
#define FINISH(abef, cdgh, w, w4) \
	PADDD X13, abef; \
	PADDD X14, cdgh; \
	MOVO abef, w; \
	PUNPCKHQDQ cdgh, w; \
	PUNPCKLQDQ cdgh, abef; \
	PSHUFD $0xb1, w, w; \
	PSHUFD $0xb1, abef, w4

// LOAD_QUARTER reads four words of both blocks as quarter i of the format at R9
// says. R8 points at the first record, and R10 is its size.
#define QUARTER(i, field) (format_quarters+i*quarter__size+field)(R9)
#define LOAD_QUARTER(i, a, b) \
	MOVQ QUARTER(i, quarter_offset), AX; \
	ADDQ R8, AX; \
	MOVOU QUARTER(i, quarter_order), X13; \
	MOVOU QUARTER(i, quarter_padding), X14; \
	MOVOU (AX), a; \
	MOVOU (AX)(R10*1), b; \
	PSHUFB X13, a; \
	PSHUFB X13, b; \
	POR X14, a; \
	POR X14, b

// STORE writes half of a hash, ordering its bytes by X13.
#define STORE(w, offset) PSHUFB X13, w; MOVOU w, (offset)(DI)

// func hashPairs(h *hashes, records *byte, f *format, c *constants, count int)
TEXT ·hashPairs(SB), NOSPLIT, $0-40
	MOVQ h+0(FP), DI
	MOVQ records+8(FP), R8
	MOVQ f+16(FP), R9
	MOVQ c+24(FP), SI
	MOVQ count+32(FP), BX
	MOVQ format_size(R9), R10

pair:
	LOAD_QUARTER(0, X3, X9)
	LOAD_QUARTER(1, X4, X10)
	LOAD_QUARTER(2, X5, X11)
	LOAD_QUARTER(3, X6, X12)
	MOVOU constants_packed(SI), X13
	MOVOU (constants_packed+16)(SI), X14
	MOVO  X13, X1
	MOVO  X14, X2
	MOVO  X13, X7
	MOVO  X14, X8
	LEAQ  constants_rounds(SI), DX
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(NOTHING)
	MOVOU constants_packed(SI), X13
	MOVOU (constants_packed+16)(SI), X14
	FINISH(X1, X2, X3, X4)
	FINISH(X7, X8, X9, X10)

	MOVOU ·bigEndian(SB), X13
	STORE(X3, hashes_first)
	STORE(X4, hashes_second)
	STORE(X9, hashes_first+16)
	STORE(X10, hashes_second+16)
	ADDQ  $32, DI
	LEAQ  (R8)(R10*2), R8
	SUBQ  $2, BX
	JG    pair
	RET
