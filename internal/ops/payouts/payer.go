package payouts

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/client"
)

// An id is paid once for each [Sender]. So a file names the one sender that may pay it, in its column "payer". Every copy
// of the file is then the same requests, wherever it is taken, and the signers pay those once.

const (
	payerColumn = "payer"
	// groupLetters is how much of the end of a group's address names it. That is 60 bits, with the checksum.
	groupLetters = 12
)

// payers returns the values that stand for a sender: its own, and then those under which its predecessors had its ids.
// Each is REQUESTER/TREASURY/GROUP. The part of fixed length is last, so that a cut one names nobody.
func (s Sender) payers() (values []string) {
	for _, address := range append([]string{s.Charter.Address()}, strings.Fields(s.Charter.Predecessor.Lineage())...) {
		values = append(values, fmt.Sprintf("%s/%d/%s", s.Requester, s.Treasury, address[max(len(address)-groupLetters, 0):]))
	}
	return values
}

// findPayer finds the column, if there is one. No statement can have it ignored.
func (l *layout) findPayer() error {
	if l.payer = slices.Index(l.Names, payerColumn); l.payer < 0 {
		return nil
	}
	l.columns[l.payer].role = needed
	if slices.Contains(l.Names[l.payer+1:], payerColumn) {
		return errors.New("the header has two columns for the payer; rename one")
	}
	return nil
}

const (
	otherPayerAdvice = "The column \"payer\" says who may pay a row, as REQUESTER/TREASURY/GROUP. Run the file with that requester's key, at that treasury. " +
		"Change the value only in rows that it has never sent, since another payer would pay them again. If the column means something else, rename it"
	noPayerAdvice = "The file must say who pays it, because the group has or had several treasuries or requesters, or has yet to upgrade all its signers. " +
		"If another requester or treasury has sent these rows, leave them to that one, since this run would pay them again. " +
		"Otherwise add a column \"payer\", with this in every row: "
)

// checkPayers refuses the rows that name another payer.
func (p *Plan) checkPayers() error {
	problems := Problems{advice: otherPayerAdvice}
	for _, row := range p.Rows {
		if p.isAnothers(row) {
			problems.add(row.Line, "payer: it is %.100q, and this run would pay as %q", row.Payer, p.payers[0])
		}
	}
	return problems.err()
}

func (p *Plan) isAnothers(row Row) bool {
	return row.Payer != "" && !slices.Contains(p.payers, row.Payer)
}

// demandPayers refuses the new rows that name no payer, for a group in which there could be another.
func (p *Plan) demandPayers() error {
	problems := Problems{advice: noPayerAdvice + p.payers[0]}
	for i, row := range p.Rows {
		if row.Payer == "" && p.Results[i].Status == client.Unknown {
			problems.add(row.Line, "payer: missing")
		}
	}
	return problems.err()
}
