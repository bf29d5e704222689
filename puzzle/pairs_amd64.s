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
#define EXTEND(w, w4, w8, w12) SHA256MSG1 w4, w; ADD_NINTH(w, w8, w12); SHA256MSG2 w12, w
#define ADD_NINTH(w, w8, w12) MOVO w12, X14; PALIGNR $4, w8, X14; PADDD X14, w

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

#define INITIAL(abef, cdgh) MOVOU constants_packed(SI), abef; MOVOU (constants_packed+16)(SI), cdgh
#define START INITIAL(X1, X2); MOVO X1, X7; MOVO X2, X8; LEAQ constants_rounds(SI), DX

// FINISH puts the first halves of the hashes in X3 and X9, and the second in X1 and X7.
#define FINISH INITIAL(X13, X14); FINISH_ONE(X1, X2, X3); FINISH_ONE(X7, X8, X9)
#define FINISH_ONE(abef, cdgh, first) \
	PADDD X13, abef; \
	PADDD X14, cdgh; \
	MOVO abef, first; \
	SHUFPS $0xbb, cdgh, first; \
	SHUFPS $0x11, cdgh, abef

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
	START
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(NOTHING)
	FINISH

	MOVOU ·bigEndian(SB), X13
	STORE(X3, hashes_first)
	STORE(X1, hashes_second)
	STORE(X9, hashes_first+16)
	STORE(X7, hashes_second+16)
	ADDQ  $32, DI
	LEAQ  (R8)(R10*2), R8
	SUBQ  $2, BX
	JG    pair
	RET

// LOAD_WORDS reads four words of the blocks at R8 and R9, ordering their bytes by X13.
#define LOAD_WORDS(i, a, b) MOVOU (16*i)(R8), a; MOVOU (16*i)(R9), b; PSHUFB X13, a; PSHUFB X13, b

// EACH_HALF applies do to each half of both states, and its place on the stack.
#define EACH_HALF(do) do(X1, 0); do(X2, 16); do(X7, 32); do(X8, 48)
#define SAVE(half, offset) MOVOU half, offset(SP)
#define ADD_SAVED(half, offset) MOVOU offset(SP), X13; PADDD X13, half

// func hashPaddedPair(firstSum, secondSum *[16]byte, first, second *byte, c *constants, blocks int)
TEXT ·hashPaddedPair(SB), NOSPLIT, $64-48
	MOVQ first+16(FP), R8
	MOVQ second+24(FP), R9
	MOVQ c+32(FP), SI
	MOVQ blocks+40(FP), BX
	START

block:
	MOVOU ·bigEndian(SB), X13
	LOAD_WORDS(0, X3, X9)
	LOAD_WORDS(1, X4, X10)
	LOAD_WORDS(2, X5, X11)
	LOAD_WORDS(3, X6, X12)
	EACH_HALF(SAVE)
	LEAQ constants_rounds(SI), DX
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(NOTHING)
	EACH_HALF(ADD_SAVED)
	ADDQ $64, R8
	ADDQ $64, R9
	DECQ BX
	JNZ  block

	MOVOU  ·bigEndian(SB), X13
	SHUFPS $0xbb, X2, X1
	SHUFPS $0xbb, X8, X7
	MOVQ   firstSum+0(FP), DI
	STORE(X1, 0)
	MOVQ   secondSum+8(FP), DI
	STORE(X7, 0)
	RET

// PADDING reads a quarter of the block that follows a hash, for both chains.
#define PADDING(i, a, b) MOVOU ·hashesFormat+(format_quarters+i*quarter__size+quarter_padding)(SB), a; MOVO a, b

// PADDED_ROUNDS is BOTH for words that are the same in both chains.
#define PADDED_ROUNDS(i, w) \
	MOVOU (16*i)(DX), X0; \
	PADDD w, X0; \
	SHA256RNDS2 X0, X1, X2; \
	SHA256RNDS2 X0, X7, X8; \
	PSHUFD $0x0e, X0, X0; \
	SHA256RNDS2 X0, X2, X1; \
	SHA256RNDS2 X0, X8, X7

// Words 9 to 12 of such a block are zero. These are EXTEND for words 0 and 8, without the part that reads them.
#define EXTEND_0(w, w4, w8, w12) SHA256MSG1 w4, w; SHA256MSG2 w12, w
#define EXTEND_8(w, w4, w8, w12) ADD_NINTH(w, w8, w12); SHA256MSG2 w12, w

// SWAP_BYTES turns the hashes at DI from bytes into words, or back.
#define SWAP_BYTES(loop) \
	MOVOU ·bigEndian(SB), X14; \
	MOVQ $hashes__size, AX; \
loop: \
	MOVOU -16(DI)(AX*1), X13; \
	PSHUFB X14, X13; \
	MOVOU X13, -16(DI)(AX*1); \
	SUBQ $16, AX; \
	JNZ loop

// The pairs take turns at each step, so that one starts while the last finishes.
//
// func rehashPairs(h *hashes, c *constants, count int, steps uint32)
TEXT ·rehashPairs(SB), NOSPLIT, $0-28
	MOVQ h+0(FP), DI
	MOVQ c+8(FP), SI
	MOVL steps+24(FP), CX
	SWAP_BYTES(toWords)

step:
	MOVQ DI, R8
	MOVQ count+16(FP), BX

pair:
	MOVOU hashes_first(R8), X3
	MOVOU hashes_second(R8), X4
	MOVOU (hashes_first+16)(R8), X9
	MOVOU (hashes_second+16)(R8), X10
	PADDING(2, X5, X11)
	PADDING(3, X6, X12)
	START
	BOTH(0, X3, X9); EXTEND_0(X3, X4, X5, X6); EXTEND_0(X9, X10, X11, X12)
	BOTH(1, X4, X10); EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9)
	PADDED_ROUNDS(2, X5); EXTEND_8(X5, X6, X3, X4); EXTEND_8(X11, X12, X9, X10)
	PADDED_ROUNDS(3, X6); EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11)
	ADDQ  $64, DX
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(EXTEND)
	SIXTEEN_ROUNDS(NOTHING)
	FINISH
	MOVOU X3, hashes_first(R8)
	MOVOU X1, hashes_second(R8)
	MOVOU X9, (hashes_first+16)(R8)
	MOVOU X7, (hashes_second+16)(R8)
	ADDQ  $32, R8
	SUBQ  $2, BX
	JG    pair

	DECL CX
	JNZ  step
	SWAP_BYTES(toBytes)
	RET
