package wire

// MaxHead bounds the bytes of a call's URL and headers. The longest look-up, with every character of
// its ids escaped, takes three quarters of it.
const MaxHead = 512 << 10
