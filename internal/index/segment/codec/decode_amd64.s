#include "textflag.h"

// A block of source text is some 200 short sequences, and half of their matches
// are in the dictionary. Time goes on branches that can't be predicted, so the
// usual sequence takes none: it picks its source and its length with conditional
// moves, and copies a fixed 16 bytes of literals and 48 of match.
//
//	SI   next byte of the block     R9   end of the block
//	DI   next byte of dst           R8   end of dst
//	R10  start of dst               R11  end of the dictionary
//	R12  minus the dictionary's length
//
// At the top of the loop SI < R9 and DI <= R8.

// func decodeAsm(dst, block, dictionary []byte) bool
TEXT ·decodeAsm(SB), NOSPLIT, $0-73
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), R8
	MOVQ block_base+24(FP), SI
	MOVQ block_len+32(FP), R9
	MOVQ dictionary_base+48(FP), R11
	MOVQ dictionary_len+56(FP), R12
	MOVQ DI, R10
	ADDQ DI, R8
	ADDQ SI, R9
	ADDQ R12, R11
	NEGQ R12

	PCALIGN $32

sequence:
	MOVBLZX (SI), AX
	MOVL    AX, CX
	SHRL    $4, CX          // CX = literals
	ANDL    $15, AX         // AX = match length - 4
	CMPL    CX, $15
	JEQ     manyLiterals
	MOVOU   1(SI), X0
	MOVOU   X0, (DI)
	LEAQ    1(SI)(CX*1), SI
	ADDQ    CX, DI

match:
	CMPQ    SI, R9
	JAE     end
	MOVWLZX (SI), DX        // DX = distance
	MOVBLZX 2(SI), BX       // BX = the length's next byte, if AX is 15
	XORL    CX, CX
	CMPL    AX, $15
	CMOVLNE CX, BX
	SBBQ    $-3, SI         // SI += 3, or 2 if AX < 15
	LEAQ    4(AX)(BX*1), AX // AX = match length
	CMPL    BX, $255
	JEQ     longerMatch

checkMatch:
	LEAQ    (DI)(AX*1), R13 // R13 = end of the copy
	CMPQ    R13, R8
	JHI     giveUp
	CMPQ    SI, R9
	JAE     giveUp
	MOVQ    DI, CX
	SUBQ    R10, CX
	MOVQ    R10, BX
	SUBQ    DX, CX          // CX = position of the source; negative in the dictionary
	CMOVQLT R11, BX
	ADDQ    CX, BX          // BX = the source
	CMPQ    CX, R12
	JLT     giveUp
	LEAQ    -1(AX), R15
	ADDQ    R15, CX         // carries if the match runs on from the dictionary into dst
	JCS     giveUp
	CMPQ    DX, AX
	JB      overlap

copy:
	MOVOU (BX), X0
	MOVOU X0, (DI)
	MOVOU 16(BX), X0
	MOVOU X0, 16(DI)
	MOVOU 32(BX), X0
	MOVOU X0, 32(DI)
	ADDQ  $48, BX
	ADDQ  $48, DI
	CMPQ  DI, R13
	JB    copy
	MOVQ  R13, DI
	JMP   sequence

	// The match reads its own output, which 16-byte moves get right only from that far back.
overlap:
	CMPQ  DX, $16
	JAE   copy
	TESTQ DX, DX
	JEQ   giveUp

copyBytes:
	MOVBLZX (BX), CX
	MOVB    CX, (DI)
	INCQ    BX
	INCQ    DI
	CMPQ    DI, R13
	JB      copyBytes
	JMP     sequence

longerMatch:
	CMPQ    SI, R9
	JAE     giveUp
	MOVBLZX (SI), BX
	INCQ    SI
	ADDQ    BX, AX
	CMPL    BX, $255
	JEQ     longerMatch
	JMP     checkMatch

manyLiterals:
	INCQ    SI
	CMPQ    SI, R9
	JAE     giveUp
	MOVBLZX (SI), BX
	ADDQ    BX, CX
	CMPL    BX, $255
	JEQ     manyLiterals
	ADDQ    CX, DI
	LEAQ    1(SI)(CX*1), SI
	CMPQ    SI, R9
	JHI     giveUp
	CMPQ    DI, R8
	JHI     giveUp
	NEGQ    CX

copyLiterals:
	MOVOU (SI)(CX*1), X0
	MOVOU X0, (DI)(CX*1)
	MOVOU 16(SI)(CX*1), X0
	MOVOU X0, 16(DI)(CX*1)
	ADDQ  $32, CX
	JLT   copyLiterals
	JMP   match

	// The last sequence has only literals, and ends both buffers exactly.
end:
	XORQ  R9, SI
	XORQ  R8, DI
	ORQ   DI, SI
	ORQ   AX, SI
	SETEQ ret+72(FP)
	RET

giveUp:
	MOVB $0, ret+72(FP)
	RET
