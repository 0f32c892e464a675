// Package lanes adds points of secp256k1 eight at a time, with AVX-512 IFMA or with AVX2.
//
// [Comb] multiplies the generator by blinded nonces, in constant time, for
// package ecdsa. [Sums] adds public points, for markers and the ledger's verifier. Neither may be used
// unless [Available] is true. A [Table] works everywhere.
//
// Read it from the bottom up: kernels_amd64.go says what the assembly does, and gen/ writes it.
// field.go has the numbers and their bounds, and point.go the one addition formula.
//
// This is hand-made cryptography. It is given no key, and its callers don't trust its answers.
package lanes

//go:generate go run ./gen -out kernels_amd64.s
