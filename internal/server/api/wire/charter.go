package wire

// CharterMatch says whether a signer runs the charter that the caller has.
type CharterMatch struct {
	Same bool `json:"same"`
}

// Barred says whether an address is in one of the group's wallets that is closed or closing.
type Barred struct {
	Barred bool `json:"barred"`
	Known  bool `json:"known"` // if not, it may be
}
