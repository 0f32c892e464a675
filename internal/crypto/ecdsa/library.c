// Loops over libsecp256k1's public functions. There is no arithmetic here, and secrets are only copied.

#include "library.h"

#include <string.h>

typedef unsigned char byte;
typedef struct { byte data[64]; } secp256k1_pubkey;
typedef struct { byte data[64]; } secp256k1_ecdsa_signature;
typedef int (*secp256k1_nonce_function)(byte *nonce32, const byte *msg32, const byte *key32, const byte *algo16, void *data, unsigned int attempt);
#define SECP256K1_EC_UNCOMPRESSED 2

extern const secp256k1_nonce_function secp256k1_nonce_function_rfc6979;
int secp256k1_ecdsa_sign(const secp256k1_context *, secp256k1_ecdsa_signature *, const byte *msg32, const byte *key32, secp256k1_nonce_function, const void *data);
int secp256k1_ecdsa_signature_serialize_compact(const secp256k1_context *, byte *out64, const secp256k1_ecdsa_signature *);
int secp256k1_ec_pubkey_create(const secp256k1_context *, secp256k1_pubkey *, const byte *key32);
int secp256k1_ec_pubkey_serialize(const secp256k1_context *, byte *out, size_t *size, const secp256k1_pubkey *, unsigned int flags);
// The library's own constant-time test (src/ctime_tests.c) covers these three, with every operand secret.
int secp256k1_ec_seckey_negate(const secp256k1_context *, byte *key32);
int secp256k1_ec_seckey_tweak_add(const secp256k1_context *, byte *key32, const byte *tweak32);
int secp256k1_ec_seckey_tweak_mul(const secp256k1_context *, byte *key32, const byte *tweak32);

int quorate_sign(const secp256k1_context *ctx, signature *sigs, const scalar *key, const scalar *hashes, size_t n) {
	int ok = 1;
	for (size_t i = 0; i < n; i++) {
		secp256k1_ecdsa_signature sig;
		ok &= secp256k1_ecdsa_sign(ctx, &sig, hashes[i].b, key->b, secp256k1_nonce_function_rfc6979, NULL);
		ok &= secp256k1_ecdsa_signature_serialize_compact(ctx, (byte *)&sigs[i], &sig);
	}
	return ok;
}

// The library asks for a second nonce about once in 2^128 signatures. It is refused, and the signing fails.
static int given_nonce(byte *nonce32, const byte *msg32, const byte *key32, const byte *algo16, void *data, unsigned int attempt) {
	memcpy(nonce32, data, sizeof(scalar));
	return attempt == 0;
}

int quorate_sign_with(const secp256k1_context *ctx, signature *sigs, const scalar *key, const scalar *hashes, const scalar *nonces, size_t n) {
	int ok = 1;
	for (size_t i = 0; i < n; i++) {
		secp256k1_ecdsa_signature sig;
		ok &= secp256k1_ecdsa_sign(ctx, &sig, hashes[i].b, key->b, given_nonce, nonces[i].b);
		ok &= secp256k1_ecdsa_signature_serialize_compact(ctx, (byte *)&sigs[i], &sig);
	}
	return ok;
}

int quorate_nonce(scalar *nonce, const scalar *key, const scalar *hash) {
	return secp256k1_nonce_function_rfc6979(nonce->b, hash->b, key->b, NULL, NULL, 0);
}

int quorate_multiply(const secp256k1_context *ctx, point *out, const scalar *k) {
	secp256k1_pubkey product;
	byte encoded[1 + sizeof *out];
	size_t size = sizeof encoded;
	if (!secp256k1_ec_pubkey_create(ctx, &product, k->b)) return 0;
	int ok = secp256k1_ec_pubkey_serialize(ctx, encoded, &size, &product, SECP256K1_EC_UNCOMPRESSED);
	memcpy(out, encoded + 1, sizeof *out);
	return ok;
}

int quorate_subtract(const secp256k1_context *ctx, scalar *difference, const scalar *a, const scalar *b) {
	*difference = *b;
	int ok = secp256k1_ec_seckey_negate(ctx, difference->b);
	return ok & secp256k1_ec_seckey_tweak_add(ctx, difference->b, a->b);
}

int quorate_blind(const secp256k1_context *ctx, scalar *blinded, scalar *products, const scalar *nonces, const scalar *blind, size_t n) {
	int ok = 1;
	for (size_t i = 0; i < n; i++) {
		blinded[i] = nonces[i];
		ok &= secp256k1_ec_seckey_tweak_add(ctx, blinded[i].b, blind->b);
		products[i + 1] = products[i];
		ok &= secp256k1_ec_seckey_tweak_mul(ctx, products[i + 1].b, nonces[i].b);
	}
	return ok;
}

int quorate_finish(const secp256k1_context *ctx, signature *sigs, scalar *products, const scalar *key,
                   const scalar *hashes, const scalar *nonces, const point *points, size_t n) {
	int ok = 1;
	byte *inverse = products[n].b; // of products[i+1], as i falls
	for (size_t i = n; i-- > 0;) {
		ok &= secp256k1_ec_seckey_tweak_mul(ctx, products[i].b, inverse); // now 1 / nonces[i]
		ok &= secp256k1_ec_seckey_tweak_mul(ctx, inverse, nonces[i].b);

		byte *s = sigs[i].s.b;
		sigs[i].r = sigs[i].s = points[i].x;
		ok &= secp256k1_ec_seckey_tweak_mul(ctx, s, key->b);
		ok &= secp256k1_ec_seckey_tweak_add(ctx, s, hashes[i].b);
		ok &= secp256k1_ec_seckey_tweak_mul(ctx, s, products[i].b);
	}
	return ok;
}
