// Package sched holds everything that depends on how the Go runtime schedules goroutines and threads, or maps memory.
// None of it changes what the program does, only how soon and at what cost. If a later runtime
// behaves differently, the signer is merely slower.
package sched
