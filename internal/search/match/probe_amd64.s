#include "textflag.h"

// LOOKUP puts in out the buckets that allow each of the 32 bytes at base+AX.
#define LOOKUP(base, low, high, out) \
	VMOVDQU (base)(AX*1), out \
	VPSRLW  $4, out, Y9       \
	VPAND   Y6, out, out      \
	VPAND   Y6, Y9, Y9        \
	VPSHUFB out, low, out     \
	VPSHUFB Y9, high, Y9      \
	VPAND   Y9, out, out

// PREPARE loads the probe at DI. R8, R9 and R10 become the text at SI, moved on by each offset, and AX the position 0.
#define PREPARE \
	VBROADCASTI128 0(DI), Y0    \
	VBROADCASTI128 16(DI), Y1   \
	VBROADCASTI128 32(DI), Y2   \
	VBROADCASTI128 48(DI), Y3   \
	VBROADCASTI128 64(DI), Y4   \
	VBROADCASTI128 80(DI), Y5   \
	MOVL           $15, AX      \
	VMOVD          AX, X6       \
	VPBROADCASTB   X6, Y6       \
	VPXOR          Y7, Y7, Y7   \
	MOVQ           96(DI), R8   \
	MOVQ           104(DI), R9  \
	MOVQ           112(DI), R10 \
	ADDQ           SI, R8       \
	ADDQ           SI, R9       \
	ADDQ           SI, R10      \
	XORQ           AX, AX

// MISSES sets a bit of BX for each of the 32 positions from AX on that has no bucket.
#define MISSES \
	LOOKUP(R8, Y0, Y1, Y8)   \
	LOOKUP(R9, Y2, Y3, Y10)  \
	LOOKUP(R10, Y4, Y5, Y11) \
	VPAND     Y10, Y8, Y8    \
	VPAND     Y11, Y8, Y8    \
	VPCMPEQB  Y7, Y8, Y8     \
	VPMOVMSKB Y8, BX

// func probeAVX2(p *probe, text *byte, n int) int
TEXT ·probeAVX2(SB), NOSPLIT, $0-32
	MOVQ p+0(FP), DI
	MOVQ text+8(FP), SI
	MOVQ n+16(FP), CX
	LEAQ -32(CX), DX // the last whole vector
	PREPARE

loop:
	MISSES
	XORL $-1, BX
	JNZ  found
	ADDQ $32, AX
	CMPQ AX, DX
	JLE  loop

	// The last vector overlaps positions that are known to have no bucket.
	CMPQ AX, CX
	JEQ  done
	MOVQ DX, AX
	JMP  loop

found:
	BSFL BX, BX
	ADDQ BX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+24(FP)
	RET

// func markAVX2(p *probe, text *byte, marks *uint64, words int)
TEXT ·markAVX2(SB), NOSPLIT, $0-32
	MOVQ p+0(FP), DI
	MOVQ text+8(FP), SI
	MOVQ marks+16(FP), DX
	MOVQ words+24(FP), CX
	SHLQ $6, CX
	PREPARE

loop:
	MISSES
	NOTL BX
	MOVL BX, (DX)
	ADDQ $4, DX
	ADDQ $32, AX
	CMPQ AX, CX
	JLT  loop

	VZEROUPPER
	RET
