package main

import (
	"testing"

	"quorate/internal/lab/gentest"
)

func TestMain(m *testing.M) { gentest.Main(m, main) }

func TestTheCommittedAssemblyIsTheOutput(t *testing.T) { gentest.Check(t, "../kernel_amd64.s") }

func TestNoInstructionLeaksASecret(t *testing.T) {
	gentest.CheckConstantTime(t, "../kernel_amd64.s", "sum", "sumPair", "extendedFeatures", "compressLongAVX512", "compressLongAVX2")
}
