package lanes

// Multiple is a multiple of a table's point.
type Multiple struct {
	Table  *Table
	Digits Digits
}

// Claim says that the sum of two multiples has a certain x.
type Claim struct {
	Multiples [2]Multiple
	X         Words
	Proven    bool // set by Prove
}

// Sums adds public points, not in constant time. The zero value is ready, for one goroutine at a time.
type Sums struct {
	accumulator
	steps [2]terms // one is added while the other is on its way from memory
}

// terms is one term of every sum.
type terms struct {
	entries [MaxBatch]*Point
	negate  [MaxBatch]bool
}

// Prove sets Proven in the claims, which number 1 to MaxBatch and agree in their tables' widths.
// It never proves a false claim. It fails to prove a true one if a partial sum has the same x as the
// next term, which takes a scalar made for the purpose.
func (s *Sums) Prove(claims []Claim) {
	n, first := vecsFor(len(claims)), &claims[0].Multiples
	firstRows := Rows(first[0].Table.Width)
	steps := firstRows + Rows(first[1].Table.Width)

	s.steps[0].find(claims, 0, 0)
	for step := range steps {
		now, next := &s.steps[step%2], &s.steps[(step+1)%2]
		if step+1 < firstRows {
			next.find(claims, 0, step+1)
		} else if step+1 < steps {
			next.find(claims, 1, step+1-firstRows)
		}
		gather(&s.termX[0], &s.termY[0], &now.entries[0], &next.entries[0], &now.negate[0], &prime[1], n)
		if step == 0 {
			s.startAtTerms(n)
		} else {
			s.add(n)
		}
	}

	// x/zz is the claimed X if zz is not zero, and X * zz equals x.
	for i := range claims {
		s.t.set(i, split(claims[i].X))
	}
	s.u.fill(n, limbs{1})
	mul(&s.t[0], &s.t[0], &s.zz[0], n)
	mul(&s.x[0], &s.x[0], &s.u[0], n) // a product is small enough for canonical
	for i := range claims {
		claims[i].Proven = s.zz.get(i).canonical() != limbs{} && s.t.get(i).canonical() == s.x.get(i).canonical()
	}
	clear(s.steps[:]) // they would keep the tables alive
}

// Add sets dst[i] to start plus the multiple of the table's point that digits[i] stands for. There are 1 to MaxBatch.
// If a partial sum has the same x as the next term, every eighth result comes out as (0, 0), which is not on the curve.
func (s *Sums) Add(dst []Affine, start *Affine, table *Table, digits []Digits) {
	n, rows := vecsFor(len(digits)), Rows(table.Width)
	s.x.fill(n, split(WordsOf(&start.X)))
	s.y.fill(n, split(WordsOf(&start.Y)))
	s.zz.fill(n, limbs{1})
	s.zzz.fill(n, limbs{1})

	s.steps[0].findIn(table, digits, 0)
	for row := range rows {
		now, next := &s.steps[row%2], &s.steps[(row+1)%2]
		if row+1 < rows {
			next.findIn(table, digits, row+1)
		}
		gather(&s.termX[0], &s.termY[0], &now.entries[0], &next.entries[0], &now.negate[0], &prime[1], n)
		s.add(n)
	}
	s.toAffine(dst[:len(digits)])
	clear(s.steps[:])
}

// find looks up one row of one multiple.
func (t *terms) find(claims []Claim, multiple, row int) {
	at := claims[0].Multiples[multiple].Table.Row(row)
	for i := range claims {
		m := &claims[i].Multiples[multiple]
		t.entries[i], t.negate[i] = m.Table.Term(&m.Digits, at)
	}
	t.fillSpare(len(claims))
}

// findIn looks up one row of one table.
func (t *terms) findIn(table *Table, digits []Digits, row int) {
	at := table.Row(row)
	for i := range digits {
		t.entries[i], t.negate[i] = table.Term(&digits[i], at)
	}
	t.fillSpare(len(digits))
}

// fillSpare has the lanes after so many sums repeat the first.
func (t *terms) fillSpare(sums int) {
	for i := sums; i%lanes != 0; i++ {
		t.entries[i], t.negate[i] = t.entries[0], t.negate[0]
	}
}

func (s *Sums) startAtTerms(n int) {
	copy(s.x[:n], s.termX[:n])
	copy(s.y[:n], s.termY[:n])
	s.zz.fill(n, limbs{1})
	s.zzz.fill(n, limbs{1})
}
