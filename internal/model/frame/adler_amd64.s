#include "textflag.h"

// Each byte's distance from the end of its step: 32, 31, ... 1.
DATA weights<>+0(SB)/8, $0x191a1b1c1d1e1f20
DATA weights<>+8(SB)/8, $0x1112131415161718
DATA weights<>+16(SB)/8, $0x090a0b0c0d0e0f10
DATA weights<>+24(SB)/8, $0x0102030405060708
GLOBL weights<>(SB), RODATA|NOPTR, $32

// TOTAL adds up the eight 32-bit lanes of y, whose low half is x, into AX.
#define TOTAL(y, x) \
	VEXTRACTI128 $1, y, X6; \
	VPADDD       X6, x, x;  \
	VPHADDD      x, x, x;   \
	VPHADDD      x, x, x;   \
	VMOVD        x, AX

// func adlerVector(p []byte) (sum, weighted uint32)
TEXT ·adlerVector(SB), NOSPLIT, $0-32
	MOVQ     p_base+0(FP), SI
	MOVQ     p_len+8(FP), CX
	VPXOR    Y0, Y0, Y0        // zero
	VPXOR    Y1, Y1, Y1        // the sum of the bytes
	VPXOR    Y2, Y2, Y2        // the sum weighted within each step
	VPXOR    Y3, Y3, Y3        // the sum of Y1 as it was before each step
	VMOVDQU  weights<>(SB), Y4
	VPCMPEQW Y5, Y5, Y5
	VPSRLW   $15, Y5, Y5       // 16-bit ones

step:
	VMOVDQU    (SI), Y6
	VPADDD     Y1, Y3, Y3
	VPSADBW    Y0, Y6, Y7
	VPADDD     Y7, Y1, Y1
	VPMADDUBSW Y4, Y6, Y6
	VPMADDWD   Y5, Y6, Y6
	VPADDD     Y6, Y2, Y2
	ADDQ       $32, SI
	SUBQ       $32, CX
	JNZ        step

	VPSLLD $5, Y3, Y3 // each later step moves a byte 32 further from the end
	VPADDD Y3, Y2, Y2
	TOTAL(Y1, X1)
	MOVL   AX, sum+24(FP)
	TOTAL(Y2, X2)
	MOVL   AX, weighted+28(FP)
	VZEROUPPER
	RET
