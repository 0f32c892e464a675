// Package aio makes many small reads of one file at a time, past the kernel's cache, with Linux's asynchronous calls.
//
// It is for a file far larger than the memory. The cache would never have the page that is wanted, and filling it
// costs as much as the read. A whole batch also takes one system call, and one signal to the device.
//
// A file that does fit the cache has [ReadCached].
package aio

// Depth is how many reads a [Reader] can have under way.
const Depth = 256
