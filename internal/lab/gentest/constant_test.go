package gentest

import "testing"

func TestLeakingInstructionsAreFound(t *testing.T) {
	for line, leaks := range map[string]bool{
		"MOVQ n+24(FP), BX":               false,
		"VPSUBQ Z1, Z2, K1, Z1":           false,
		"VMOVDQU64 64(AX), Z0":            false,
		"MOVQ X0, AX":                     true,
		"MOVQ 8(CX), AX":                  true,
		"KMOVW K1, AX":                    true,
		"VPMOVMSKB Y0, AX":                true,
		"VPTEST Y0, Y1":                   true,
		"VMOVDQU64 (AX), K1, Z0":          true,
		"VPGATHERQQ (AX)(Z1*8), K1, Z0":   true,
		"VPERMI2Q 64(R8), Z1, K2, Z3":     true,
		"CALL runtime·memmove(SB)":        true,
		"VPADDD.BCST k<>(SB), Z1, K1, Z1": true,
	} {
		if err := checkInstruction(line); err != nil != leaks {
			t.Errorf("%s: %v", line, err)
		}
	}
}
