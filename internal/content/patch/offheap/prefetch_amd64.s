#include "textflag.h"

TEXT ·prefetch(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET

TEXT ·prefetchEach(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	JMP  next

one:
	MOVQ       (SI), AX
	PREFETCHT1 (AX)
	ADDQ       $8, SI

next:
	DECQ CX
	JGE  one
	RET
