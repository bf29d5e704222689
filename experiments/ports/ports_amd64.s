#include "textflag.h"

// LOOP repeats body for as many turns as the first argument says.
#define LOOP(body) \
	MOVQ turns+0(FP), CX; \
again: \
	body; body; body; body; \
	DECQ CX; \
	JNZ  again; \
	VZEROUPPER; \
	RET

// SERIAL makes each of twelve instructions wait for the last.
#define SERIAL(do) do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1); do(Z1)

// APART lets them run at once.
#define APART(do) do(Z1); do(Z2); do(Z3); do(Z4); do(Z5); do(Z6); do(Z7); do(Z8); do(Z9); do(Z10); do(Z11); do(Z12)
#define APART_128(do) do(X1); do(X2); do(X3); do(X4); do(X5); do(X6); do(X7); do(X8); do(X9); do(X10); do(X11); do(X12)

#define CYCLE(r) ADDQ CX, AX
#define ADD(r) VPADDD Z0, r, r
#define ROTATE(r) VPRORD $7, r, r
#define LOGIC(r) VPTERNLOGD $0x96, Z0, Z13, r
#define ROUNDS(r) SHA256RNDS2 X0, X13, r
#define SCHEDULE1(r) SHA256MSG1 X13, r
#define SCHEDULE2(r) SHA256MSG2 X13, r

TEXT ·cycle(SB), NOSPLIT, $0-8
	LOOP(SERIAL(CYCLE))

TEXT ·addSerial(SB), NOSPLIT, $0-8
	LOOP(SERIAL(ADD))

TEXT ·add(SB), NOSPLIT, $0-8
	LOOP(APART(ADD))

TEXT ·rotate(SB), NOSPLIT, $0-8
	LOOP(APART(ROTATE))

TEXT ·logic(SB), NOSPLIT, $0-8
	LOOP(APART(LOGIC))

TEXT ·rounds(SB), NOSPLIT, $0-8
	LOOP(APART_128(ROUNDS))

TEXT ·schedule1(SB), NOSPLIT, $0-8
	LOOP(APART_128(SCHEDULE1))

TEXT ·schedule2(SB), NOSPLIT, $0-8
	LOOP(APART_128(SCHEDULE2))
