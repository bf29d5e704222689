//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "instructions_amd64.h"

// A handler runs one instruction or two, and jumps to the handler of the next. An instruction that would trap, make a
// NaN or pass a limit changes no slot and leaves, so Go alone decides those. None has a frame, and all share these registers:
#define LINK SI
#define FRAME DI
#define MEMORY R8
#define MEMORY_SIZE R9
#define GLOBALS R10
#define STEPS_LEFT R11
#define LINKS R12
#define MACHINE R13

// An instruction fetches its left operand into a register, works on that, and stores the result. Its body changes ACC or X0
// only if it gives its result there, so a later instruction can find a value where it was left. AX, CX, DX, R15 and X1 to X3 are free.
#define ACC BX
#define NOTHING(use)
#define INTEGER(use) use(const_asInteger, MOVQ, ACC)
#define FLOAT(use) use(const_asFloat, MOVSD, X0)
#define LANES(use) use(const_asLanes, MOVOU, X0)

// FETCH must have the sizes that fetchSizes in handlers.go gives.
#define FETCH(form, move, register) FIND(link_left); move SLOT, register
#define GIVE(form, move, register) FIND(link_to); move register, SLOT

// SLOT is the one that was found last.
#define FIND(offset) MOVL offset(LINK), AX
#define SLOT (FRAME)(AX*1)

#define BULK const_firstBulk
#define VECTOR const_firstVector
#define OF_VECTORS const_ofVectors
#define REVERSED const_reversed
#define JUMPING const_jumping

// The bodies of control. A jump to a loop pays for the turn itself, and lands behind the loop's charge.
#define ADVANCE ADDQ $link__size, LINK
#define DISPATCH JMP link_handler(LINK)
#define CHARGE MOVL link_added(LINK), AX; CMPQ AX, STEPS_LEFT; JHI out; SUBQ AX, STEPS_LEFT
#define JUMP MOVL link_added(LINK), AX; ADDQ link_number(LINK), LINK; SUBQ AX, STEPS_LEFT; JCS unpaid; DISPATCH
#define JUMP_UNLESS(skip) skip 6(PC); JUMP
#define BRANCH(skip) TESTL ACC, ACC; JUMP_UNLESS(skip)
#define COMPARE_AND_JUMP(compare, skip) FIND(link_right); compare ACC, SLOT; JUMP_UNLESS(skip)
#define JUMP_TABLE MOVL ACC, CX; CMPQ CX, link_number(LINK); CMOVQHI link_number(LINK), CX; IMUL3Q $(const_tableEntrySize*link__size), CX, CX; ADDQ CX, LINK

// The bodies of calls. The callee's first link makes its frame, and a return finds in the call's link how far back the caller's is.
#define CALLS(part) (machine_calls+part)(MACHINE)
#define PUSH_CALL \
	MOVQ CALLS(8), CX; CMPQ CX, CALLS(16); JCC out; INCQ CALLS(8); \
	MOVQ LINK, AX; SUBQ LINKS, AX; SHRQ $const_linkShift, AX; MOVQ CALLS(0), R15; MOVL AX, (R15)(CX*4); \
	FIND(link_to); ADDQ AX, FRAME
#define CALL_DIRECT PUSH_CALL; ADDQ link_number(LINK), LINK; DISPATCH
#define CALL_INDIRECT \
	MOVQ link_number(LINK), AX; MOVL ACC, CX; CMPQ CX, (Program_entries+8)(AX); JCC out; MOVQ Program_entries(AX), AX; \
	MOVL entry_typeNumber(AX)(CX*entry__size), DX; CMPL DX, link_added(LINK); JNE out; MOVL entry_link(AX)(CX*entry__size), DX; \
	PUSH_CALL; LEAQ (LINKS)(DX*1), LINK; DISPATCH
#define ENTER JMP makeFrame
#define RETURN \
	MOVQ CALLS(8), CX; SUBQ $1, CX; JCS out; MOVQ CX, CALLS(8); MOVL link_added(LINK), AX; SUBL AX, machine_stack(MACHINE); \
	MOVQ CALLS(0), AX; MOVL (AX)(CX*4), LINK; SHLQ $const_linkShift, LINK; ADDQ LINKS, LINK; FIND(link_to); SUBQ AX, FRAME

#define AS_IT_IS
#define SELECT FIND(link_right); MOVQ link_number(LINK), CX; TESTL ACC, ACC; MOVQ (FRAME)(CX*1), ACC; CMOVQNE SLOT, ACC
#define SELECT_VECTOR FIND(link_right); TESTL ACC, ACC; CMOVQEQ link_number(LINK), AX; MOVOU SLOT, X0
#define GET_GLOBAL(move, register) MOVQ link_number(LINK), AX; move (GLOBALS)(AX*1), register
#define SET_GLOBAL(move, register) MOVQ link_number(LINK), AX; move register, (GLOBALS)(AX*1)
#define CONSTANT MOVQ link_number(LINK), AX; MOVOU (AX), X0

// The bodies of memory. REACH checks the end of an access, and leaves it in CX.
#define REACH(address) MOVL address, CX; ADDL link_added(LINK), CX; ADDQ link_number(LINK), CX; CMPQ CX, MEMORY_SIZE; JHI out
#define LOAD(size, move, register) REACH(ACC); move -size(MEMORY)(CX*1), register
#define STORE(size, move, register) FIND(link_right); REACH(SLOT); move register, -size(MEMORY)(CX*1)
#define STORE_LANE(size, move) EXTRACT(move, DX); STORE(size, move, DX)

// The bodies of integers.
#define ONE(op) op ACC, ACC
#define TWO(op) FIND(link_right); op SLOT, ACC
#define SUBTRACT_FROM(negate, add) negate ACC; TWO(add)
#define SHIFT(op) FIND(link_right); MOVL SLOT, CX; op CX, ACC
#define IS_ZERO(compare) XORL CX, CX; compare ACC, $0; SETEQ CX; MOVL CX, ACC
#define COMPARE(compare, holds) FIND(link_right); XORL CX, CX; compare ACC, SLOT; holds CX; MOVL CX, ACC
#define LEADING_ZEROS(scan, bits) MOVL $(2*bits-1), CX; scan ACC, ACC; CMOVLEQ CX, ACC; XORL $(bits-1), ACC
#define TRAILING_ZEROS(scan, bits) MOVL $bits, CX; scan ACC, ACC; CMOVLEQ CX, ACC

// DIVIDE leaves every divisor below 1 to Go, and so all that can trap. The result is AX for the quotient, or DX for the remainder.
#define DIVIDE(move, test, widen, op, result) FIND(link_right); move SLOT, CX; test CX, CX; JLE out; move ACC, AX; widen; op CX; MOVQ result, ACC
#define UNSIGNED XORL DX, DX

// The comparisons of CMPSS and its kin.
#define EQUAL $0
#define LESS $1
#define NOT_ABOVE $2
#define UNORDERED $3
#define UNEQUAL $4

// The bodies of floats.
#define NO_NAN(compare) compare X0, X0; JPS out
#define FLOAT_ONE(op, compare) op X0, X0; NO_NAN(compare)
#define FLOAT_TWO(op, compare) FIND(link_right); op SLOT, X0; NO_NAN(compare)
#define FLOAT_REVERSED(op, compare) FIND(link_right); MOVSD SLOT, X1; op X0, X1; MOVO X1, X0; NO_NAN(compare)
#define FLOAT_COMPARE(compare, kind) FIND(link_right); MOVO X0, X1; compare SLOT, X1, kind; MOVQ X1, ACC; ANDL $1, ACC
#define FLOAT_COMPARE_REVERSED(compare, kind) FIND(link_right); MOVSD SLOT, X1; compare X0, X1, kind; MOVQ X1, ACC; ANDL $1, ACC
#define SIGN(op, bit) PCMPEQL X1, X1; PSLLQ $bit, X1; op X0, X1; MOVO X1, X0
#define BITS(from, into) MOVQ from, into
#define TO_FLOAT(move, op) move ACC, CX; PXOR X0, X0; op CX, X0
#define ROUND(op, way, compare) op $way, X0, X0; NO_NAN(compare)
#define COPY_SIGN(bit) FIND(link_right); MOVSD SLOT, X1; PXOR X0, X1; PSRLQ $bit, X1; PSLLQ $bit, X1; PXOR X1, X0

// EXTREME asks in both orders, since the processor does not rank the two zeros.
#define EXTREME(op, merge, compare) FIND(link_right); MOVSD SLOT, X1; compare X0, X1; JPS out; MOVO X0, X2; op X1, X0; op X2, X1; merge X1, X0

// TO_WHOLE leaves the least integer to Go, since the processor gives that for all that do not fit.
#define TO_WHOLE(op, compare) op X0, ACC; compare ACC, $1; JOS out

// The bodies of vectors.
#define RIGHT_LANES FIND(link_right); MOVOU SLOT, X1
#define LANES_ONE(op) op X0, X0
#define LANES_TWO(op) RIGHT_LANES; op X1, X0
#define LANES_REVERSED(op) RIGHT_LANES; op X0, X1; MOVO X1, X0
#define COMPARE_LANES(compare, kind) RIGHT_LANES; compare X1, X0, kind
#define COMPARE_LANES_REVERSED(compare, kind) RIGHT_LANES; compare X0, X1, kind; MOVO X1, X0
#define SHIFT_LANES(op, bits) FIND(link_right); MOVL SLOT, CX; ANDL $(bits-1), CX; MOVQ CX, X1; op X1, X0
#define WIDEN_HIGH(op) PSRLO $8, X0; op X0, X0
#define SPLAT32 PSHUFL $0, X0, X0
#define SPLAT16 PSHUFLW $0, X0, X0; SPLAT32
#define SPLAT8 PXOR X1, X1; PSHUFB X1, X0
#define INVERT PCMPEQL X1, X1; PXOR X1, X0
#define SIGN_BITS(op) op X0, ACC
#define ANY_TRUE XORL ACC, ACC; PTEST X0, X0; SETNE ACC
#define EXTRACT(move, register) FIND(link_left); move SLOT, register
#define NO_NANS(compare) MOVO X0, X1; compare X1, X1, UNORDERED; PMOVMSKB X1, CX; TESTL CX, CX; JNE out
#define FLOAT_LANES_ONE(op, compare) LANES_ONE(op); NO_NANS(compare)
#define FLOAT_LANES(op, compare) LANES_TWO(op); NO_NANS(compare)

// SHUFFLE has two immediates: what it takes from each operand.
#define SHUFFLE RIGHT_LANES; MOVQ link_number(LINK), AX; MOVOU (AX), X2; MOVOU value__size(AX), X3; PSHUFB X2, X0; PSHUFB X3, X1; POR X1, X0

// MULTIPLY_HALVES makes products of 64 bits from those of 32: low by low, and both of low by high.
#define MULTIPLY_HALVES RIGHT_LANES; PSHUFL $0xb1, X0, X2; PSHUFL $0xb1, X1, X3; PMULULQ X1, X2; PMULULQ X0, X3; PMULULQ X1, X0; PADDQ X3, X2; PSLLQ $32, X2; PADDQ X2, X0

#define STEP(takes, gives, body) takes(FETCH); body; gives(GIVE); ADVANCE
#define HANDLER(steps) PCALIGN $const_handlerSize; steps; DISPATCH
#define ALONE(unused, opcode, takes, gives, body) HANDLER(STEP(takes, gives, body))
#define AFTER(first, opcode, takes, gives, body) HANDLER(first; STEP(takes, gives, body)); HANDLER(first; STEP(NOTHING, gives, body))
#define IN_PAIRS(unused, opcode, takes, gives, body) COMMON(AFTER, STEP(takes, gives, body))

// handlers has one at each multiple of handlerSize, in the order that handlers.go knows. The last leaves.
TEXT handlers<>(SB), NOSPLIT|NOFRAME, $0
	COMMON(ALONE, 0)
	OTHERS(ALONE, 0)
	COMMON(IN_PAIRS, 0)
	PCALIGN $const_handlerSize

out:
	MOVQ machine_nextLook(MACHINE), AX
	SUBQ STEPS_LEFT, AX
	MOVQ AX, machine_steps(MACHINE)
	SUBQ LINKS, LINK
	MOVQ LINK, machine_leftAt(MACHINE)
	SUBQ machine_slots(MACHINE), FRAME
	MOVQ FRAME, machine_leftIn(MACHINE)
	RET

	// A jump has found too few steps left, and goes to the loop's charge instead.
unpaid:
	ADDQ AX, STEPS_LEFT
	SUBQ $link__size, LINK
	JMP  out

	// This is too long for a handler's place. It does what begin does, if the slots need not grow.
makeFrame:
	MOVQ link_number(LINK), DX
	MOVQ (machine_slots+8)(MACHINE), AX
	SUBQ function_slots(DX), AX
	JCS  out
	SHLQ $const_valueShift, AX
	ADDQ machine_slots(MACHINE), AX
	CMPQ FRAME, AX
	JHI  out
	MOVL machine_stack(MACHINE), CX
	ADDL const_frameShareAt(DX), CX
	CMPL CX, $const_maxStack
	JHI  out
	CHARGE
	MOVL CX, machine_stack(MACHINE)
	FIND(link_left)
	PXOR X1, X1
	CMPL AX, link_right(LINK)
	JCC  cleared

clearLocal:
	MOVOU X1, SLOT
	ADDL  $value__size, AX
	CMPL  AX, link_right(LINK)
	JCS   clearLocal

cleared:
	MOVQ (function_constants+8)(DX), CX
	MOVQ function_constants(DX), DX
	ADVANCE
	SHLQ $const_valueShift, CX
	JEQ  copied
	ADDQ FRAME, AX

copyConstant:
	MOVOU -value__size(DX)(CX*1), X1
	MOVOU X1, -value__size(AX)(CX*1)
	SUBQ  $value__size, CX
	JNE   copyConstant

copied:
	DISPATCH

// func enter(m *machine, links *link, at uintptr, frame, integer, lanes *value)
TEXT ·enter(SB), NOSPLIT|NOFRAME, $0-48
	MOVQ  m+0(FP), MACHINE
	MOVQ  links+8(FP), LINKS
	MOVQ  at+16(FP), LINK
	MOVQ  frame+24(FP), FRAME
	MOVQ  integer+32(FP), AX
	MOVQ  (AX), ACC
	MOVQ  lanes+40(FP), AX
	MOVQ  (AX), X0
	MOVHPS 8(AX), X0
	MOVQ  machine_memory(MACHINE), MEMORY
	MOVQ  (machine_memory+8)(MACHINE), MEMORY_SIZE
	MOVQ  machine_globals(MACHINE), GLOBALS
	MOVQ  machine_nextLook(MACHINE), STEPS_LEFT
	SUBQ  machine_steps(MACHINE), STEPS_LEFT
	ADDQ  LINKS, LINK
	DISPATCH

#define NOTE_TAKES(form, move, register) MOVB $form, listing_takes(DI)
#define NOTE_GIVES(form, move, register) MOVB $form, listing_gives(DI)
#define LIST(common, opcode, takes, gives, body) MOVW $(opcode), listing_opcode(DI); MOVB $common, listing_isCommon(DI); takes(NOTE_TAKES); gives(NOTE_GIVES); ADDQ $listing__size, DI; INCQ CX

// func list(into *[mostListed]listing) (count int, first uintptr)
TEXT ·list(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ into+0(FP), DI
	XORL CX, CX
	COMMON(LIST, 1)
	OTHERS(LIST, 0)
	MOVQ CX, count+8(FP)
	LEAQ handlers<>(SB), AX
	MOVQ AX, first+16(FP)
	RET
