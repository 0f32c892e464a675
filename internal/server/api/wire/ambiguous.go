package wire

// With this header and value, a status read takes the error for an ambiguous id in that id's own result.
// Otherwise it fails as a whole, since its caller may look no further than the status unknown.
const (
	HeaderItemErrors = "Quorate-Item-Errors"
	WithItemErrors   = "true"
)
