package wire

// CharterMatch says whether a signer runs the charter that the caller has.
type CharterMatch struct {
	Same bool `json:"same"`
}
