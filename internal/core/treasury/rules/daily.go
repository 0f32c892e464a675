package rules

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// Day is the window of a [Daily].
const Day = 24 * time.Hour

var dayLong = &charter.Policy{VolumeWindow: Day}

// Daily is what was spent in the last [Day]. It goes by the steady clocks, as a treasury's volume does. The zero value is empty.
type Daily struct{ volume volume }

// Sum returns what counts now.
func (d *Daily) Sum() bitcoin.Amount { return d.volume.sum }

// Spend counts an amount, for a day from when the epoch is committed.
func (d *Daily) Spend(amount bitcoin.Amount, epoch uint64) { d.volume.spend(amount, epoch) }

// Advance moves the window to an epoch's clocks.
func (d *Daily) Advance(c *charter.Charter, now Readings) {
	timer := Book{charter: c, policy: dayLong}
	timer.date(&d.volume, now)
	timer.expire(&d.volume, now.All)
}

// Oldest returns when the oldest amount entered the window, if any has a date.
func (d *Daily) Oldest() (_ Start, dated bool) { return d.volume.oldest() }

// Append appends what [Daily.Read] needs.
func (d *Daily) Append(dst []byte) []byte {
	return d.volume.appendClocks(d.volume.appendUndated(d.volume.append(dst)))
}

// Read fills an empty one, for a group of so many members.
func (d *Daily) Read(r *codec.Reader, members int) {
	d.volume.read(r)
	d.volume.readUndated(r)
	d.volume.readClocks(r, members)
}
