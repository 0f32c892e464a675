package ecdsa

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"quorate/internal/crypto/lanes"
)

var timings = flag.Int("timings", 0, "how many times TestTiming measures each subject")

// TestTiming follows dudect (Reparaz, Balasch and Verbauwhede, 2017). It times each subject on a fixed
// secret and on random ones, in random order, and compares the two by Welch's t, with and without the
// slowest measurements. It can find a leak, but not prove that there is none.
func TestTiming(t *testing.T) {
	if *timings == 0 {
		t.Skip("it takes -timings")
	}
	needLanes(t)
	const n, threshold = 8, 4.5
	w, comb, points := newWorkspace([32]byte{}), new(lanes.Comb), make([]lanes.Affine, n)
	var start lanes.Affine
	w.library.multiply(&start, w.randomScalar())
	var constantStream rand.ChaCha8

	type secrets = [n + 1]scalar
	for _, subject := range []struct {
		name  string
		leaks bool
		run   func(*secrets)
	}{
		{"the comb, with no blinding", false, func(s *secrets) {
			constantStream.Seed([32]byte{})
			comb.Multiply(points, &start, s[:n], &constantStream)
		}},
		{"nonces in lanes", false, func(s *secrets) { w.key = s[n]; w.deriveInLanes(n) }},
		{"nonces by dcrd", false, func(s *secrets) { w.key = s[n]; w.deriveByDcrd(n) }},
		{"from the nonces and the key to s", false, func(s *secrets) {
			w.key = s[n]
			copy(w.nonces[:], s[:n])
			if !w.multiplyNonces(n) || !w.finishSignatures(w.sigs[:n]) {
				t.Fatal(errRefused)
			}
		}},
		{"the comb, and a branch on 64 secret bits", true, func(s *secrets) {
			comb.Multiply(points, &start, s[:n], w.stream)
			for i := range 64 {
				if s[0][i/8]>>(i%8)&1 == 1 {
					w.stream.Uint64()
				}
			}
		}},
	} {
		runtime.GC()
		var times [2][]float64
		classes, inputs := make([]int, 1000), make([]secrets, 1000)
		for range *timings / len(inputs) {
			for i := range inputs { // ahead of time, so that the classes differ in nothing else
				classes[i] = w.random.IntN(2)
				for j := range inputs[i] {
					if inputs[i][j] = *w.randomScalar(); classes[i] == 0 {
						inputs[i][j] = scalar{31: 1}
					}
				}
			}
			for i, class := range classes {
				began := time.Now()
				subject.run(&inputs[i])
				took := time.Since(began)
				times[class] = append(times[class], float64(took))
			}
		}
		worst := worstT(times)
		if t.Logf("%s: |t| is at most %.1f", subject.name, worst); worst > threshold != subject.leaks {
			t.Errorf("%s: want a leak to be %v", subject.name, subject.leaks)
		}
	}
}

func worstT(times [2][]float64) (worst float64) {
	all := slices.Concat(times[0], times[1])
	slices.Sort(all)
	for _, kept := range []float64{0.1, 0.25, 0.5, 0.75, 0.9, 0.99, 1} {
		limit := all[int(kept*float64(len(all)-1))]
		var mean, variance [2]float64 // of the mean
		for class := range times {
			var n, sum, squares float64
			for _, x := range times[class] {
				if x <= limit {
					n, sum, squares = n+1, sum+x, squares+x*x
				}
			}
			mean[class], variance[class] = sum/n, (squares/n-sum*sum/n/n)/(n-1)
		}
		worst = max(worst, math.Abs(mean[0]-mean[1])/math.Sqrt(variance[0]+variance[1]))
	}
	return worst
}
