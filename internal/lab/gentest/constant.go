package gentest

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// CheckConstantTime fails if an instruction of a file could let a secret decide a branch or an address. It
// passes over the kernels named as public.
//
// Secrets enter a kernel only from memory. So it is enough that general registers and the flags are
// set only from arguments and constants, and that no mask or vector has a say in what is read or written.
func CheckConstantTime(t *testing.T, file string, public ...string) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	checked := 0
	for _, kernel := range strings.Split(string(text), "\nTEXT ·")[1:] {
		if name, _, _ := strings.Cut(kernel, "("); !slices.Contains(public, name) {
			checked++
			for _, line := range strings.Split(kernel, "\n")[1:] {
				if err := checkInstruction(line); err != nil {
					t.Errorf("%s: %s: %v", name, strings.TrimSpace(line), err)
				}
			}
		}
	}
	if checked == 0 {
		t.Errorf("%s has no kernel to check", file)
	}
}

var (
	// None of these sets the flags, or takes a time that depends on its operands.
	vectorInstructions = strings.Fields(`VMOVDQU VMOVDQU32 VMOVDQU64 VMOVDQA32 VMOVDQA64 VPBROADCASTD VPBROADCASTQ
		VPADDD VPADDD.BCST VPADDQ VPSUBQ VPMULUDQ VPMADD52LUQ VPMADD52HUQ VPAND VPANDQ VPOR VPXOR VPXORQ VPTERNLOGD VPTERNLOGQ
		VPSLLD VPSLLQ VPSRLD VPSRLQ VPSRAQ VPRORD VPCMPEQQ VPTESTNMQ VPBLENDVB VPSHUFD VPERMD VPERMI2Q`)
	generalInstructions = strings.Fields("MOVQ LEAQ ADDQ XORQ DECQ JG RET VZEROUPPER")

	vector      = regexp.MustCompile(`\b[XYZK]\d+\b`)
	mask        = regexp.MustCompile(`\bK\d\b`)
	vectorIndex = regexp.MustCompile(`\([XYZ]\d+\*`)
	pointer     = regexp.MustCompile(`\((SP|BP|[A-D]X|[SD]I|R\d+)\)`)
	noCode      = regexp.MustCompile(`^(//|\w+:$|DATA |GLOBL |$)`)
)

func checkInstruction(line string) error {
	line = strings.TrimSpace(line)
	name, operands, _ := strings.Cut(line, " ")
	switch {
	case noCode.MatchString(line):
	case slices.Contains(generalInstructions, name):
		if vector.MatchString(operands) || pointer.MatchString(operands) {
			return fmt.Errorf("%s may bring a secret to a general register", name)
		}
	case slices.Contains(vectorInstructions, name):
		if vectorIndex.MatchString(operands) || mask.MatchString(operands) && strings.Contains(operands, "(") {
			return fmt.Errorf("a secret may decide which memory %s touches", name)
		}
	default:
		return fmt.Errorf("%s is not known to take constant time", name)
	}
	return nil
}
