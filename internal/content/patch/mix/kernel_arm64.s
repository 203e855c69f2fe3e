// The kernel in NEON, half a vector at a time. kernel.go says what each function does.

#include "go_asm.h"
#include "textflag.h"

// The assembler lacks these. Each takes the numbers of its registers, the result's last, and works on four words.
#define OP(code, n, m, d) WORD $(code | (m)<<16 | (n)<<5 | (d))
#define ADDF(n, m, d) OP(0x4e20d400, n, m, d)
#define SUBF(n, m, d) OP(0x4ea0d400, n, m, d)
#define SUBI(n, m, d) OP(0x6ea08400, n, m, d)
#define MULF(n, m, d) OP(0x6e20dc00, n, m, d)
#define DIVF(n, m, d) OP(0x6e20fc00, n, m, d)
#define MAXF(n, m, d) OP(0x4e20f400, n, m, d)
#define MINF(n, m, d) OP(0x4ea0f400, n, m, d)
#define PAIRS(n, m, d) OP(0x6e20d400, n, m, d)
#define TOFLOAT(n, d) OP(0x4e21d800, n, 0, d)
#define TOINT(n, d) OP(0x4ea1b800, n, 0, d)
#define CHANCE(n, d) OP(0x4f000400, n, 64-const_cellShift, d) // a signed shift

#define SPLAT(bits, v) MOVW $(bits), R1; VDUP R1, v.S4

// SET points r at the weights whose index is at an offset in the kernel.
#define SET(offset, r) MOVD (offset)(R0), r; ADD r<<5, R2, r

#define SETS \
	MOVD kernel_weights(R0), R2; SET(kernel_sets, R8); SET(kernel_sets+8, R9); SET(kernel_sets+16, R10); \
	SET(kernel_sets+24, R11); SET(kernel_sets+32, R12); SET(kernel_sets+40, R13); SET(kernel_final, R14)

// ROWS readies a pass over the inputs' cells: R4 counts them, and R5 to R7 are their rows, indexes and outlooks.
#define ROWS MOVD kernel_count(R0), R4; ADD $kernel_rows, R0, R5; ADD $kernel_index, R0, R6; ADD $kernel_outlooks, R0, R7

// INPUTS turns four cells and their outlooks into inputs.
#define INPUTS(cells, chances, outlooks, v) \
	VUSHR $8, v.S4, V4.S4; VAND V26.B16, V4.B16, V4.B16; TOFLOAT(4, 4); ADDF(4, 27, 5); DIVF(4, 5, 4); \
	CHANCE(cells, 5); VSUB V5.S4, V25.S4, V6.S4; VADD V5.S4, V25.S4, V5.S4; TOFLOAT(5, 5); TOFLOAT(6, 6); \
	VSUB V6.S4, V5.S4, V5.S4; TOFLOAT(5, 5); MULF(5, 29, 5); MULF(5, 4, chances); \
	SUBF(28, outlooks, 6); SUBI(outlooks, 6, 5); TOFLOAT(5, 5); MULF(5, 29, outlooks)

// func gather(k *kernel) uint32
TEXT ·gather(SB), NOSPLIT, $0-12
	MOVD k+0(FP), R0
	ROWS
	ADD  $kernel_cells, R0, R8
	ADD  $kernel_outlook, R0, R9
	MOVD $0, R10
	MOVD $0, R11

load:
	MOVD.P  8(R5), R1
	MOVBU.P 1(R6), R2
	MOVWU   (R1)(R2<<2), R1
	MOVW    R1, (R8)(R10<<2)
	TST     $(const_mostSeen<<8), R1
	CSET    EQ, R2
	LSL     R10, R2
	ORR     R2, R11
	AND     $255, R1
	MOVWU   (R7)(R1<<2), R1
	MOVW    R1, (R9)(R10<<2)
	ADD     $1024, R7
	ADD     $1, R10
	CMP     R4, R10
	BLT     load
	MOVW    R11, ret+8(FP)

	SPLAT(const_cellHalf+32, V25)
	SPLAT(const_mostSeen, V26)
	SPLAT(0x3f000000, V27) // one half
	SPLAT(0x3f800000, V28) // one
	SPLAT(0x33b17218, V29) // lnUnit
	MOVD kernel_groups(R0), R4
	ADD  $kernel_inputs, R0, R5

group:
	VLD1.P 32(R8), [V16.S4, V17.S4]
	VLD1.P 32(R9), [V2.S4, V3.S4]
	INPUTS(16, 0, 2, V16)
	INPUTS(17, 1, 3, V17)
	VST1.P [V0.S4, V1.S4, V2.S4, V3.S4], 64(R5)
	SUBS   $1, R4
	BNE    group
	RET

#define DOT(set, low, high) VLD1.P 32(set), [V2.S4, V3.S4]; MULF(2, 0, 2); MULF(3, 1, 3); ADDF(low, 2, low); ADDF(high, 3, high)
#define START(set, low, high) ADD $32, set; VEOR low.B16, low.B16, low.B16; VEOR high.B16, high.B16, high.B16

// func blend(k *kernel) float32
TEXT ·blend(SB), NOSPLIT, $0-12
	MOVD k+0(FP), R0
	SETS
	START(R8, V16, V17)
	START(R9, V18, V19)
	START(R10, V20, V21)
	START(R11, V22, V23)
	START(R12, V24, V25)
	START(R13, V26, V27)
	MOVD kernel_groups(R0), R4
	LSL  $1, R4
	ADD  $kernel_inputs, R0, R5

dots:
	VLD1.P 32(R5), [V0.S4, V1.S4]
	DOT(R8, 16, 17)
	DOT(R9, 18, 19)
	DOT(R10, 20, 21)
	DOT(R11, 22, 23)
	DOT(R12, 24, 25)
	DOT(R13, 26, 27)
	SUBS   $1, R4
	BNE    dots

	PAIRS(16, 17, 16)
	PAIRS(18, 19, 18)
	PAIRS(20, 21, 20)
	PAIRS(22, 23, 22)
	PAIRS(24, 25, 24)
	PAIRS(26, 27, 26)
	PAIRS(16, 18, 16)
	PAIRS(20, 22, 20)
	PAIRS(24, 26, 24)
	VEOR V4.B16, V4.B16, V4.B16
	PAIRS(16, 20, 0)
	PAIRS(24, 4, 1)
	SPLAT(0x41400000, V5) // mostLogit
	SUBF(4, 5, 4)
	MAXF(0, 4, 0)
	MAXF(1, 4, 1)
	MINF(0, 5, 0)
	MINF(1, 5, 1)
	ADD  $kernel_opinions, R0, R5
	VST1 [V0.S4, V1.S4], (R5)

	VLD1  (R14), [V2.S4, V3.S4]
	MULF(0, 2, 0)
	MULF(1, 3, 1)
	PAIRS(0, 1, 0)
	PAIRS(0, 0, 0)
	PAIRS(0, 0, 0)
	FMOVS F0, ret+8(FP)
	RET

// MISS turns four opinions into how far each was from the bit, which is in V6.
#define MISS(n, v) MULF(n, 29, n); TOINT(n, n); VADD V28.S4, v.S4, v.S4; ADDF(n, 28, 4); DIVF(n, 4, n); SUBF(6, n, n)

// STEP leaves in v, which is register n, how far a mixer's weights move along the inputs, and fades its boost.
#define STEP(set, miss, n, v) \
	VLD1 (set), [V2.S4]; VDUP miss, v.S4; ADDF(2, 6, 3); MULF(n, 3, n); \
	MULF(2, 2, 3); MULF(3, 7, 3); SUBF(2, 3, 2); VMOV V2.B16, V3.B16; VST1.P [V2.S4, V3.S4], 32(set)

#define MOVE(set, step) \
	VLD1 (set), [V2.S4, V3.S4]; MULF(0, step, 4); MULF(1, step, 5); ADDF(2, 4, 2); ADDF(3, 5, 3); VST1.P [V2.S4, V3.S4], 32(set)

// func train(k *kernel, bit uint32, step float32)
TEXT ·train(SB), NOSPLIT, $0-16
	MOVD  k+0(FP), R0
	MOVWU bit+8(FP), R15
	SETS
	SPLAT(0x3f800000, V28) // one
	SPLAT(0x4b38aa3b, V29) // perUnit

	ADD   $kernel_opinions, R0, R5
	VLD1  (R5), [V0.S4, V1.S4]
	MOVWU step+12(FP), R1
	VDUP  R1, V6.S4
	VLD1  (R14), [V2.S4, V3.S4]
	MULF(0, 6, 4)
	MULF(1, 6, 5)
	ADDF(2, 4, 2)
	ADDF(3, 5, 3)
	VST1  [V2.S4, V3.S4], (R14)
	VDUP  R15, V27.S4
	TOFLOAT(27, 6)
	MISS(0, V0)
	MISS(1, V1)

	MOVWU kernel_rate(R0), R1
	VDUP  R1, V6.S4
	MOVWU kernel_fade(R0), R1
	VDUP  R1, V7.S4
	STEP(R8, V0.S[0], 16, V16)
	STEP(R9, V0.S[1], 17, V17)
	STEP(R10, V0.S[2], 18, V18)
	STEP(R11, V0.S[3], 19, V19)
	STEP(R12, V1.S[0], 20, V20)
	STEP(R13, V1.S[1], 21, V21)
	MOVD  kernel_groups(R0), R4
	LSL   $1, R4
	ADD   $kernel_inputs, R0, R5

weights:
	VLD1.P 32(R5), [V0.S4, V1.S4]
	MOVE(R8, 16)
	MOVE(R9, 17)
	MOVE(R10, 18)
	MOVE(R11, 19)
	MOVE(R12, 20)
	MOVE(R13, 21)
	SUBS   $1, R4
	BNE    weights

	// The aims of an outlook and of a cell.
	SPLAT(0x38800000, V16)
	SPLAT(-const_cellHalf, V17)
	CBZ R15, aimed
	SPLAT(0x3f7ffc00, V16)
	SPLAT(const_cellHalf-1, V17)

aimed:
	SPLAT(0x3c000000, V18) // outlookRate
	SPLAT(0x3a000000, V19) // 1/2048
	SPLAT(0x3fc00000, V20) // one and a half
	SPLAT(const_mostSeen, V21)
	SPLAT(1, V22)
	SPLAT(127, V23)
	SPLAT(128, V24)
	SPLAT(255, V25)
	MOVD kernel_count(R0), R4
	ADD  $kernel_cells, R0, R8
	ADD  $kernel_outlook, R0, R9
	ADD  $kernel_newCells, R0, R10
	ADD  $kernel_newOutlook, R0, R11

cells:
	VLD1.P 16(R9), [V0.S4]
	SUBF(16, 0, 1)
	MULF(1, 18, 1)
	ADDF(0, 1, 0)
	VST1.P [V0.S4], 16(R11)

	VLD1.P 16(R8), [V0.S4]
	VUSHR  $8, V0.S4, V1.S4
	VAND   V21.B16, V1.B16, V1.B16
	TOFLOAT(1, 2)
	MULF(2, 2, 3)
	MULF(2, 19, 4)
	MULF(3, 4, 3)
	ADDF(2, 20, 2)
	ADDF(2, 3, 2)
	DIVF(28, 2, 2)
	CHANCE(0, 3)
	VSUB   V3.S4, V17.S4, V4.S4
	TOFLOAT(4, 4)
	MULF(4, 2, 4)
	TOINT(4, 4)
	VADD   V4.S4, V3.S4, V3.S4
	VSHL   $const_cellShift, V3.S4, V3.S4
	VADD   V22.S4, V1.S4, V1.S4
	VUMIN  V21.S4, V1.S4, V1.S4
	VSHL   $8, V1.S4, V1.S4
	VORR   V1.B16, V3.B16, V3.B16
	VAND   V25.B16, V0.B16, V0.B16
	VADD   V22.S4, V0.S4, V0.S4
	VSHL   $1, V0.S4, V0.S4
	VORR   V27.B16, V0.B16, V0.B16
	VAND   V23.B16, V0.B16, V1.B16
	VORR   V24.B16, V1.B16, V1.B16
	VUMIN  V1.S4, V0.S4, V0.S4
	VSUB   V22.S4, V0.S4, V0.S4
	VORR   V0.B16, V3.B16, V3.B16
	VST1.P [V3.S4], 16(R10)
	SUBS   $4, R4
	BGT    cells

	ROWS
	ADD $kernel_cells, R0, R8
	ADD $kernel_newCells, R0, R10
	ADD $kernel_newOutlook, R0, R11

store:
	MOVD.P  8(R5), R1
	MOVBU.P 1(R6), R2
	MOVWU.P 4(R10), R3
	MOVW    R3, (R1)(R2<<2)
	MOVBU.P 4(R8), R1
	MOVWU.P 4(R11), R3
	MOVW    R3, (R7)(R1<<2)
	ADD     $1024, R7
	SUBS    $1, R4
	BNE     store
	RET
