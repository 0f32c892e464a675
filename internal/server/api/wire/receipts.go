package wire

// A call asks for receipts that name the charter with this header and value. It is no query parameter,
// because signers of release 0.2.0 refuse those that they don't know.
const (
	HeaderReceiptFormat = "Quorate-Receipt-Format"
	BoundReceipts       = "2"
)
