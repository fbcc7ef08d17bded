#include "textflag.h"

// counting has the bytes 0 to 63.
DATA counting<>+0(SB)/8, $0x0706050403020100
DATA counting<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA counting<>+16(SB)/8, $0x1716151413121110
DATA counting<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA counting<>+32(SB)/8, $0x2726252423222120
DATA counting<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA counting<>+48(SB)/8, $0x3736353433323130
DATA counting<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL counting<>(SB), RODATA|NOPTR, $64

// STORE_ONES widens 16 bytes of places in a word, adds the word's own place, and stores them.
#define STORE_ONES(places, offset) \
	VPMOVZXBD places, Z4; \
	VPADDD    Z1, Z4, Z4; \
	VMOVDQU32 Z4, offset(DI)(AX*4)

// func onesAVX512(dst *uint32, data *byte, start, end uint, first uint32) int
TEXT ·onesAVX512(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         data+8(FP), SI
	MOVQ         start+16(FP), CX
	MOVQ         end+24(FP), BX
	MOVL         first+32(FP), AX
	VPBROADCASTD AX, Z1           // the number of the word's first bit
	MOVL         $56, R9          // span
	VPBROADCASTD R9, Z2
	VMOVDQU8     counting<>(SB), Z0
	SUBQ         CX, BX           // the bits that are left
	MOVQ         CX, AX
	SHRQ         $3, AX
	ADDQ         AX, SI
	ANDQ         $7, CX
	XORL         AX, AX           // the ones so far

word:
	SHRXQ         CX, (SI), DX
	CMPQ          BX, R9
	CMOVQLT       BX, R9
	BZHIQ         R9, DX, DX
	KMOVQ         DX, K1
	POPCNTQ       DX, DX
	VPCOMPRESSB.Z Z0, K1, Z3
	STORE_ONES(X3, 0)
	VEXTRACTI32X4 $1, Z3, X5
	STORE_ONES(X5, 64)
	CMPQ          DX, $32
	JLE           stored
	VEXTRACTI32X4 $2, Z3, X5
	STORE_ONES(X5, 128)
	VEXTRACTI32X4 $3, Z3, X5
	STORE_ONES(X5, 192)

stored:
	ADDQ   DX, AX
	VPADDD Z2, Z1, Z1
	ADDQ   $7, SI
	SUBQ   $56, BX
	JGT    word
	MOVQ   AX, ret+40(FP)
	VZEROUPPER
	RET

// func lowsAVX512(positions *uint32, count int, lows *byte, at, width uint, from, to uint32) int
//
// The lows of 16 values take a whole number of bytes. So each lane finds its own at the same bytes and shift in every round.
TEXT ·lowsAVX512(SB), NOSPLIT, $0-56
	MOVQ positions+0(FP), DI
	MOVQ count+8(FP), BX
	MOVQ lows+16(FP), SI
	MOVQ at+24(FP), CX
	MOVQ width+32(FP), R8
	MOVQ CX, AX
	SHRQ $3, AX
	ADDQ AX, SI
	ANDQ $7, CX

	VPMOVZXBD    counting<>(SB), Z0 // each value's index
	VPBROADCASTD R8, Z1             // width
	VPBROADCASTD CX, Z2
	VPMULLD      Z0, Z1, Z3
	VPADDD       Z2, Z3, Z3         // the bit at which each lane's low begins
	MOVL         $7, AX
	VPBROADCASTD AX, Z2
	VPANDD       Z3, Z2, Z2         // its shift
	VPSRLD       $3, Z3, Z3
	MOVL         $0x01010101, AX
	VPBROADCASTD AX, Z4
	VPMULLD      Z4, Z3, Z3
	MOVL         $0x03020100, AX
	VPBROADCASTD AX, Z4
	VPADDD       Z4, Z3, Z3         // its four bytes
	MOVL         $-1, R9
	VPBROADCASTD R9, Z8             // the values of the round before
	BZHIL        R8, R9, AX
	VPBROADCASTD AX, Z4             // the mask of a low
	MOVL         from+40(FP), AX
	VPBROADCASTD AX, Z5
	MOVL         to+44(FP), AX
	VPBROADCASTD AX, Z6
	MOVL         $16, R10
	VPBROADCASTD R10, Z7
	MOVQ         DI, R11            // where the next positions are
	XORL         AX, AX             // the values kept

round:
	CMPQ        BX, R10
	CMOVQLT     BX, R10
	BZHIL       R10, R9, DX
	KMOVW       DX, K1           // the lanes in use
	VMOVDQU32.Z (R11), K1, Z9
	VPSUBD      Z0, Z9, Z9
	VPSLLVD     Z1, Z9, Z9
	VPERMB      (SI), Z3, Z10
	VPSRLVD     Z2, Z10, Z10
	VPANDD      Z4, Z10, Z10
	VPORD       Z10, Z9, Z9      // the values
	VALIGND     $15, Z8, Z9, Z10 // the one before each
	VPCMPD      $2, Z10, Z9, K1, K2 // value <= the one before
	KORTESTW    K2, K2
	JNE         done
	VMOVDQA32   Z9, Z8

	VPCMPUD       $5, Z5, Z9, K1, K2 // value >= from
	VPCMPUD       $1, Z6, Z9, K2, K2 // value < to
	VPCOMPRESSD.Z Z9, K2, Z10
	VMOVDQU32     Z10, K1, (DI)(AX*4)
	KMOVW         K2, DX
	POPCNTL       DX, DX
	ADDQ          DX, AX
	VPADDD        Z7, Z0, Z0
	ADDQ          $64, R11
	LEAQ          (SI)(R8*2), SI
	SUBQ          $16, BX
	JGT           round

done:
	MOVQ AX, ret+48(FP)
	VZEROUPPER
	RET

// func sharedAVX2(dst, few *uint32, fewLen int, many *uint32, manyLen int) (found, fewDone, manyDone int)
//
// It compares each of few with a window of 16 of many, and moves the window on once that ends below it.
TEXT ·sharedAVX2(SB), NOSPLIT, $0-64
	MOVQ dst+0(FP), DI
	MOVQ few+8(FP), SI
	MOVQ fewLen+16(FP), R8
	MOVQ many+24(FP), R9
	MOVQ manyLen+32(FP), R10
	SUBQ $16, R10            // the last place for a window
	XORL AX, AX              // found
	XORL BX, BX              // the place in few
	XORL CX, CX              // the window's place
	LEAQ found+40(FP), R14   // a place to write to in vain
	MOVL (SI), DX

window:
	MOVL 60(R9)(CX*4), R11
	CMPL R11, DX
	JCS  moveOn
	VMOVDQU (R9)(CX*4), Y0
	VMOVDQU 32(R9)(CX*4), Y1

value:
	VPBROADCASTD (SI)(BX*4), Y2
	VPCMPEQD     Y2, Y0, Y3
	VPCMPEQD     Y2, Y1, Y2
	VPOR         Y2, Y3, Y2
	VPMOVMSKB    Y2, R12
	LEAQ         (DI)(AX*4), R13
	NEGL         R12
	CMOVQCC      R14, R13        // One that isn't found must not land in many.
	MOVL         DX, (R13)
	ADCQ         $0, AX
	INCQ         BX
	CMPQ         BX, R8
	JGE          done
	MOVL         (SI)(BX*4), DX
	CMPL         R11, DX
	JCC          value

moveOn:
	ADDQ $16, CX
	CMPQ CX, R10
	JLE  window

done:
	MOVQ AX, found+40(FP)
	MOVQ BX, fewDone+48(FP)
	MOVQ CX, manyDone+56(FP)
	VZEROUPPER
	RET
