// The kernel in AVX2. kernel.go says what each function does.

#include "go_asm.h"
#include "textflag.h"

#define SPLAT(name, bits) \
	DATA name<>+0(SB)/8, $(bits<<32|bits); DATA name<>+8(SB)/8, $(bits<<32|bits); \
	DATA name<>+16(SB)/8, $(bits<<32|bits); DATA name<>+24(SB)/8, $(bits<<32|bits); \
	GLOBL name<>(SB), RODATA|NOPTR, $32

SPLAT(half, 0x3f000000)
SPLAT(one, 0x3f800000)
SPLAT(oneAndHalf, 0x3fc00000)
SPLAT(lnUnit, 0x33b17218)
SPLAT(perUnit, 0x4b38aa3b)
SPLAT(mostLogit, 0x41400000)
SPLAT(outlookRate, 0x3c000000)
SPLAT(cubeShare, 0x3a000000)
SPLAT(mostSeen, const_mostSeen)
SPLAT(middle, (const_cellHalf+32))
SPLAT(ones, 1)
SPLAT(low7, 127)
SPLAT(bit7, 128)
SPLAT(low8, 255)

// By bit: the bit as a float, an outlook's aim, and a cell's.
DATA aims<>+0(SB)/4, $0
DATA aims<>+4(SB)/4, $0x3f800000
DATA aims<>+8(SB)/4, $0x38800000
DATA aims<>+12(SB)/4, $0x3f7ffc00
DATA aims<>+16(SB)/4, $-const_cellHalf
DATA aims<>+20(SB)/4, $(const_cellHalf-1)
GLOBL aims<>(SB), RODATA|NOPTR, $24

// LOGIT leaves the logit of p against q in p.
#define LOGIT(p, q) VPSUBD q, p, p; VCVTDQ2PS p, p; VMULPS lnUnit<>(SB), p, p

// SET points r at the weights whose index is at an offset in the kernel.
#define SET(offset, r) MOVQ (offset)(DI), r; SHLQ $5, r; ADDQ kernel_weights(DI), r

// func gather(k *kernel) uint32
TEXT ·gather(SB), NOSPLIT, $0-12
	MOVQ k+0(FP), DI
	MOVQ kernel_count(DI), R8
	LEAQ kernel_outlooks(DI), SI
	XORQ CX, CX

load:
	MOVQ    kernel_rows(DI)(CX*8), AX
	MOVBLZX kernel_index(DI)(CX*1), BX
	MOVL    (AX)(BX*4), AX
	MOVL    AX, kernel_cells(DI)(CX*4)
	MOVBLZX AX, AX
	MOVL    (SI)(AX*4), AX
	MOVL    AX, kernel_outlook(DI)(CX*4)
	ADDQ    $1024, SI
	INCQ    CX
	CMPQ    CX, R8
	JLT     load

	XORL    DX, DX
	XORQ    CX, CX
	VMOVDQU middle<>(SB), Y7
	VMOVUPS one<>(SB), Y6
	VPXOR   Y5, Y5, Y5

group:
	VMOVDQU   kernel_cells(DI)(CX*4), Y0
	VPSRAD    $const_cellShift, Y0, Y1
	VPSUBD    Y1, Y7, Y2
	VPADDD    Y1, Y7, Y1
	VCVTDQ2PS Y1, Y1
	VCVTDQ2PS Y2, Y2
	LOGIT(Y1, Y2)
	VPSRLD    $8, Y0, Y0
	VPAND     mostSeen<>(SB), Y0, Y0
	VPCMPEQD  Y5, Y0, Y2
	VMOVMSKPS Y2, AX
	SHLL      CX, AX
	ORL       AX, DX
	VCVTDQ2PS Y0, Y0
	VADDPS    half<>(SB), Y0, Y2
	VDIVPS    Y2, Y0, Y0
	VMULPS    Y0, Y1, Y1
	VMOVUPS   Y1, kernel_inputs(DI)(CX*8)
	VMOVUPS   kernel_outlook(DI)(CX*4), Y1
	VSUBPS    Y1, Y6, Y2
	LOGIT(Y1, Y2)
	VMOVUPS   Y1, (kernel_inputs+32)(DI)(CX*8)
	ADDQ      $8, CX
	CMPQ      CX, R8
	JLT       group
	MOVL      DX, ret+8(FP)
	VZEROUPPER
	RET

#define SETS \
	SET(kernel_sets, R8); SET(kernel_sets+8, R9); SET(kernel_sets+16, R10); \
	SET(kernel_sets+24, R11); SET(kernel_sets+32, R12); SET(kernel_sets+40, R13); \
	SET(kernel_final, SI); MOVQ kernel_groups(DI), DX; SHLQ $6, DX; XORQ CX, CX

#define DOT(set, sum) VMULPS 32(set)(CX*1), Y6, Y7; VADDPS Y7, sum, sum

// func blend(k *kernel) float32
TEXT ·blend(SB), NOSPLIT, $0-12
	MOVQ   k+0(FP), DI
	SETS
	VXORPS Y0, Y0, Y0
	VXORPS Y1, Y1, Y1
	VXORPS Y2, Y2, Y2
	VXORPS Y3, Y3, Y3
	VXORPS Y4, Y4, Y4
	VXORPS Y5, Y5, Y5
	VXORPS Y8, Y8, Y8

dots:
	VMOVUPS kernel_inputs(DI)(CX*1), Y6
	DOT(R8, Y0)
	DOT(R9, Y1)
	DOT(R10, Y2)
	DOT(R11, Y3)
	DOT(R12, Y4)
	DOT(R13, Y5)
	ADDQ    $32, CX
	CMPQ    CX, DX
	JLT     dots

	VHADDPS    Y1, Y0, Y0
	VHADDPS    Y3, Y2, Y2
	VHADDPS    Y5, Y4, Y4
	VHADDPS    Y2, Y0, Y0
	VHADDPS    Y8, Y4, Y4
	VPERM2F128 $0x20, Y4, Y0, Y1
	VPERM2F128 $0x31, Y4, Y0, Y2
	VADDPS     Y2, Y1, Y0
	VSUBPS     mostLogit<>(SB), Y8, Y1
	VMAXPS     Y1, Y0, Y0
	VMINPS     mostLogit<>(SB), Y0, Y0
	VMOVUPS    Y0, kernel_opinions(DI)

	VMULPS       (SI), Y0, Y0
	VHADDPS      Y0, Y0, Y0
	VHADDPS      Y0, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDSS       X1, X0, X0
	VMOVSS       X0, ret+8(FP)
	VZEROUPPER
	RET

// STEP leaves in r how far the i'th mixer's weights move along the inputs, and fades its boost.
#define STEP(i, set, r) \
	VMOVUPS (set), Y6; VADDPS Y9, Y6, Y7; VBROADCASTSS (kernel_corrections+4*i)(DI), r; VMULPS Y7, r, r; \
	VMULPS Y6, Y6, Y7; VMULPS Y10, Y7, Y7; VSUBPS Y7, Y6, Y6; VMOVUPS Y6, (set)

#define MOVE(set, step) VMULPS step, Y6, Y7; VADDPS 32(set)(CX*1), Y7, Y7; VMOVUPS Y7, 32(set)(CX*1)

// func train(k *kernel, bit uint32, step float32)
TEXT ·train(SB), NOSPLIT, $0-16
	MOVQ k+0(FP), DI
	MOVL bit+8(FP), AX
	LEAQ aims<>(SB), BX
	SETS

	VMOVUPS      kernel_opinions(DI), Y0
	VBROADCASTSS step+12(FP), Y1
	VMULPS       Y0, Y1, Y1
	VADDPS       (SI), Y1, Y1
	VMOVUPS      Y1, (SI)
	VMULPS       perUnit<>(SB), Y0, Y0
	VCVTTPS2DQ   Y0, Y0
	VPADDD       one<>(SB), Y0, Y0
	VADDPS       one<>(SB), Y0, Y1
	VDIVPS       Y1, Y0, Y0
	VBROADCASTSS (BX)(AX*4), Y1
	VSUBPS       Y0, Y1, Y0
	VMOVUPS      Y0, kernel_corrections(DI)

	VBROADCASTSS 8(BX)(AX*4), Y8
	VBROADCASTSS 16(BX)(AX*4), Y9
	VMOVD        AX, X10
	VPBROADCASTD X10, Y10
	VMOVUPS      one<>(SB), Y11

cells:
	VMOVUPS kernel_outlook(DI)(CX*4), Y0
	VSUBPS  Y0, Y8, Y1
	VMULPS  outlookRate<>(SB), Y1, Y1
	VADDPS  Y1, Y0, Y0
	VMOVUPS Y0, kernel_newOutlook(DI)(CX*4)

	VMOVDQU    kernel_cells(DI)(CX*4), Y0
	VPSRLD     $8, Y0, Y1
	VPAND      mostSeen<>(SB), Y1, Y1
	VCVTDQ2PS  Y1, Y2
	VMULPS     Y2, Y2, Y3
	VMULPS     cubeShare<>(SB), Y2, Y4
	VMULPS     Y4, Y3, Y3
	VADDPS     oneAndHalf<>(SB), Y2, Y2
	VADDPS     Y3, Y2, Y2
	VDIVPS     Y2, Y11, Y2
	VPSRAD     $const_cellShift, Y0, Y3
	VPSUBD     Y3, Y9, Y4
	VCVTDQ2PS  Y4, Y4
	VMULPS     Y2, Y4, Y4
	VCVTTPS2DQ Y4, Y4
	VPADDD     Y4, Y3, Y3
	VPSLLD     $const_cellShift, Y3, Y3
	VPADDD     ones<>(SB), Y1, Y1
	VPMINSD    mostSeen<>(SB), Y1, Y1
	VPSLLD     $8, Y1, Y1
	VPOR       Y1, Y3, Y3
	VPAND      low8<>(SB), Y0, Y0
	VPADDD     ones<>(SB), Y0, Y0
	VPADDD     Y0, Y0, Y0
	VPOR       Y10, Y0, Y0
	VPAND      low7<>(SB), Y0, Y1
	VPOR       bit7<>(SB), Y1, Y1
	VPMINSD    Y1, Y0, Y0
	VPSUBD     ones<>(SB), Y0, Y0
	VPOR       Y0, Y3, Y3
	VMOVDQU    Y3, kernel_newCells(DI)(CX*4)
	ADDQ       $8, CX
	CMPQ       CX, kernel_count(DI)
	JLT        cells

	MOVQ kernel_count(DI), R14
	LEAQ kernel_outlooks(DI), SI
	XORQ CX, CX

store:
	MOVQ    kernel_rows(DI)(CX*8), AX
	MOVBLZX kernel_index(DI)(CX*1), BX
	MOVL    kernel_newCells(DI)(CX*4), R15
	MOVL    R15, (AX)(BX*4)
	MOVBLZX kernel_cells(DI)(CX*4), AX
	MOVL    kernel_newOutlook(DI)(CX*4), BX
	MOVL    BX, (SI)(AX*4)
	ADDQ    $1024, SI
	INCQ    CX
	CMPQ    CX, R14
	JLT     store

	VBROADCASTSS kernel_rate(DI), Y9
	VBROADCASTSS kernel_fade(DI), Y10
	STEP(0, R8, Y0)
	STEP(1, R9, Y1)
	STEP(2, R10, Y2)
	STEP(3, R11, Y3)
	STEP(4, R12, Y4)
	STEP(5, R13, Y5)
	XORQ         CX, CX

weights:
	VMOVUPS kernel_inputs(DI)(CX*1), Y6
	MOVE(R8, Y0)
	MOVE(R9, Y1)
	MOVE(R10, Y2)
	MOVE(R11, Y3)
	MOVE(R12, Y4)
	MOVE(R13, Y5)
	ADDQ    $32, CX
	CMPQ    CX, DX
	JLT     weights
	VZEROUPPER
	RET
