package group

import "quorate/internal/identity/charter"

// A signer gets level with four witnesses. Among five signers of which two are unsure of their disks, nobody has four intact
// peers. So one witness may be [Unsure], if the other three are [Checked].
//
// Within the fault model that is as safe as four intact ones. With the signer they still make a quorum, and each has all that it
// ever had or else is one of the two faults. Three alone would not do: one may lie, and the other two have been away.
//
// Beyond the fault model, three checked disks meet every quorum. So however many disks are lost, nothing is forgotten unless one
// of those three lies, or has gone back together with its backup. See models/forget.pml and models/unsure.pml.

// Assurance is what a signer can say for its own disk.
type Assurance uint8

// The degrees of assurance. Their values are sent.
const (
	// Unstated: it has no backup to go by, or no state, or it has [gaps]. Damage is no fault, so what that has left of a disk
	// must not count for all that it had.
	Unstated Assurance = iota
	// Unsure: its disk is a copy, was emptied, or may have been rolled back.
	Unsure
	// Checked: its disk is an intact original, which its backup or its peers have borne out in this run.
	Checked
)

// checkedNeeded returns how many witnesses must be [Checked] for the rest to be [Unsure]. Together with the
// signer itself, the rest are as many as the group's faults.
func checkedNeeded(c *charter.Charter) int { return c.Quorum() - c.Liars() }

func (b *backing) assurance() Assurance {
	switch rc := b.recovery; {
	case rc.stage == Empty || rc.gaps != nil:
		return Unstated
	case rc.copied || rc.integrity != Intact || b.unchecked() || b.rollback.ahead != nil:
		return Unsure
	case b.stream == nil || b.cfg.Backup.Optional:
		return Unstated
	}
	return Checked
}
