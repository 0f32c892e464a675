package wire

// A client takes no more than this from a signer, which may be lying. Every true answer must fit, or one request or vote
// would keep all clients from what follows it. test/largest holds the largest of each kind against these.
const (
	// MaxAnswer bounds the bytes of an answer. The largest are the rules while all operators wait with their longest
	// cancels, and a page of requests that they have all rejected.
	MaxAnswer = 32 << 20
	// MaxValues bounds the values in an answer. A list of tiny ones takes a hundred times its size once decoded.
	MaxValues = 1 << 18
	// MaxEventLine bounds the bytes in a line of the stream of events.
	MaxEventLine = 16 << 10
)

// With this header and value, a call gets the reasons for rejections whole. Without it, see [ShortRejections].
const (
	HeaderWholeReasons = "Quorate-Whole-Reasons"
	WithWholeReasons   = "true"
)

// ShortRejections is the most bytes that a result's rejections take unless the call asks for whole reasons. Clients of
// releases 0.6.0 and 0.7.0 give up on an event of 4 KiB, and on an answer of 8 MiB.
const ShortRejections = 3000
