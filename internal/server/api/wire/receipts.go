package wire

// Clients send this header, which signers no longer read. Without it, those of 0.3.0 and 0.4.0 give receipts
// that name no charter.
const (
	HeaderReceiptFormat = "Quorate-Receipt-Format"
	BoundReceipts       = "2"
)
