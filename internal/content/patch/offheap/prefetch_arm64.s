#include "textflag.h"

TEXT ·prefetch(SB), NOSPLIT, $0-8
	MOVD address+0(FP), R0
	PRFM (R0), PLDL1KEEP
	RET

TEXT ·prefetchEach(SB), NOSPLIT, $0-24
	MOVD addresses_base+0(FP), R0
	MOVD addresses_len+8(FP), R1
	CBZ  R1, done

one:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL2KEEP
	SUBS   $1, R1
	BNE    one

done:
	RET
