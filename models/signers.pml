/* For models whose state is an array of the type Signer. It must have bytes only, the last its name.
 *
 * Signers are alike, and none holds another's index. So sorting them after each step merges states
 * that differ only in who is who. They have names only while a trace is replayed. */

Signer signer[N];
byte i, j, count;

#define me signer[i]
#define peer signer[j]

inline name_signers() {
	c_code { for (int at = 0; at < N; at++) now.signer[at].name = readtrail ? at : 0; }
}

/* A macro, since Spin garbles a long argument to an inline. */
#define count_signers(test) count = 0; for (j : 0 .. N - 1) { count = count + (test) }

inline sort_signers() {
	i = 0; j = 0; count = 0;
	c_code {
		for (int end = 1; end < N; end++) {
			struct Signer *at = &now.signer[end], moved = *at;
			for (; at > now.signer && memcmp(at - 1, &moved, sizeof moved - 1) > 0; at--) *at = at[-1];
			*at = moved;
		}
	}
}
