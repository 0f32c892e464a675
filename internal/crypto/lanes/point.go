package lanes

// accumulator is a batch of points (x/zz, y/zzz), where zz³ = zzz², and the room to add to them.
//
// Between additions x < 5.1p and y < 3.1p, and zz and zzz are below 1.01p.
type accumulator struct {
	x, y, zz, zzz batch
	termX, termY  batch // the affine points to add next: at most p
	t, u          batch
}

// add adds the terms to the first n vecs, and spoils the terms. The formula is madd-2008-s in the
// Explicit-Formulas Database, with eight products and two squares.
//
// It doesn't hold where a point and its term have the same x. Then zz and zzz become zero, and stay so.
func (a *accumulator) add(n int) {
	x, y, zz, zzz := &a.x[0], &a.y[0], &a.zz[0], &a.zzz[0]
	dx, dy, t, u := &a.termX[0], &a.termY[0], &a.t[0], &a.u[0]

	// Every product is below 1.01p. Each offset exceeds all that is subtracted from it.
	mul(dx, dx, zz, n)
	mul(dy, dy, zzz, n)
	sub(dx, dx, x, &prime[6], n) // dx < 7.1p
	sub(dy, dy, y, &prime[4], n) // dy < 5.1p
	sqr(t, dx, n)                // t = dx²
	sqr(u, dy, n)                // u = dy²
	mul(dx, dx, t, n)            // dx³ from here on
	mul(zz, zz, t, n)
	mul(t, x, t, n) // t = x dx²
	mul(zzz, zzz, dx, n)
	mul(y, y, dx, n)
	subTwice(x, u, dx, t, &prime[4], n) // new x = dy² - dx³ - 2 x dx² < 5.1p
	sub(t, t, x, &prime[6], n)          // t < 7.1p
	mul(t, t, dy, n)
	sub(y, t, y, &prime[2], n) // new y = dy (x dx² - new x) - y dx³ < 3.1p
}

// toAffine writes the first points' own coordinates, and spoils a.
func (a *accumulator) toAffine(dst []Affine) {
	n := vecsFor(len(dst))
	x, y, zz, zzz := &a.x[0], &a.y[0], &a.zz[0], &a.zzz[0]
	a.zzz.invert(n, &a.t)
	mul(y, y, zzz, n)
	mul(zz, zz, zzz, n) // 1/z
	sqr(zz, zz, n)
	mul(x, x, zz, n)
	for i := range dst {
		a.x.get(i).canonical().put(&dst[i].X)
		a.y.get(i).canonical().put(&dst[i].Y)
	}
}
