/* What every model shares. The group's size comes from the command line; the default is 3-of-4. */

#ifndef N
#define N 4
#endif
#ifndef QUORUM
#define QUORUM 3
#endif
#ifndef LIARS
#define LIARS 1
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A set of up to eight signers is a byte. */
#define ONE(i) (1 << (i))
#define EVERYONE (ONE(N) - 1)
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6) + HAS(s, 7))

/* A property is a variable that starts true, so that a failure names it. */
#define CHECK(property, holds) property = (holds); assert(property)

/* A goal is a state that the search must reach. It is printed the first time, and models/run fails a
 * check that leaves one of the model's goals unprinted. */
#define GOAL(condition, text) if :: (condition) -> c_code { { static int seen; if (!seen) seen = puts(text); } } :: else fi

/* Sets v to any value from low to high. */
inline pick(v, low, high) {
	v = low;
	do
	:: v < high -> v++
	:: break
	od
}
