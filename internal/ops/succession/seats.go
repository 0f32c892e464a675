package succession

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

// Only the checks of a salvaged group's last members count. A former member still has its seat's wallet key, and an
// original folder that lacks every decision since it left. So once a seat has changed, members sign with their identities,
// and each check brings the chain of eras: one honest check is enough to rule the former members out, however old the
// reader's own files are.

// seated is the part of a check that names its signer, in a group whose members have changed.
type seated struct {
	chain    []byte
	identity ed25519.PublicKey
}

// seat follows a check's chain, and makes sure that its identity has held the seat with its wallet key.
func (ss *Statements) seat(s *Statement) error {
	if ss.old == nil {
		return errors.New("its group's members have changed, so the directory must list that group")
	}
	own, err := ss.old.At(0).Follow(s.chain)
	if err != nil {
		return err
	}
	if seat, ok := own.Member(s.identity); !ok || seatKey(own, seat) != s.key {
		return errors.New("no member has signed it")
	}
	latest, err := ss.old.Follow(s.chain)
	if err != nil {
		return err
	}
	ss.old = latest
	return nil
}

// seatKey is the wallet key that belongs to a seat for good, whether or not its holder has it.
func seatKey(c *charter.Committee, seat int) bitcoin.PublicKey { return c.At(0).Card(seat).Wallet }

// byFormerMember reports whether a check's signer has lost its seat, as far as is known.
func (ss *Statements) byFormerMember(s Statement) bool {
	if ss.old == nil {
		return false
	} else if s.identity != nil {
		return ss.old.Retired(s.identity)
	}
	return slices.ContainsFunc(ss.old.At(0).Members(), func(m charter.Member) bool { return m.Wallet == s.key && ss.old.Retired(m.Identity) })
}

// formerNote returns what to add to an error about too few checks.
func (ss *Statements) formerNote() string {
	if ss.former == 0 {
		return ""
	}
	return fmt.Sprintf(". %d more are signed with the keys of former members, and don't count; if a present member signed one, it must check again with the group's charter.eras", ss.former)
}
