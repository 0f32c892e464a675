#include <stddef.h>

// libsecp256k1 is compiled by go-ethereum's module, whose headers another module can't include.
// So these repeat the few declarations that are used. All are of the library's public, stable API.
typedef struct secp256k1_context_struct secp256k1_context;
size_t secp256k1_context_preallocated_size(unsigned int flags);
secp256k1_context *secp256k1_context_preallocated_create(void *memory, unsigned int flags);
int secp256k1_context_randomize(secp256k1_context *, const unsigned char *seed32);
#define SECP256K1_CONTEXT_NONE 1

// Numbers are big-endian.
typedef struct { unsigned char b[32]; } scalar;
typedef struct { scalar x, y; } point;
typedef struct { scalar r, s; } signature;

// Each of these returns 1, or 0 if the library refused a value. library.go says what they do.
int quorate_sign(const secp256k1_context *, signature *, const scalar *key, const scalar *hashes, size_t n);
int quorate_sign_with(const secp256k1_context *, signature *, const scalar *key, const scalar *hashes, const scalar *nonces, size_t n);
int quorate_nonce(scalar *nonce, const scalar *key, const scalar *hash);
int quorate_multiply(const secp256k1_context *, point *, const scalar *);
int quorate_subtract(const secp256k1_context *, scalar *difference, const scalar *a, const scalar *b);
int quorate_blind(const secp256k1_context *, scalar *blinded, scalar *products, const scalar *nonces, const scalar *blind, size_t n);
int quorate_finish(const secp256k1_context *, signature *, scalar *products, const scalar *key,
                   const scalar *hashes, const scalar *nonces, const point *points, size_t n);
