package payouts

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"quorate/client"
	"quorate/internal/base/sheet"
)

// sample is a payout file as its author sees it, and how it is saved.
type sample struct {
	*rand.Rand
	titles, columns []string
	rows            [][]string // as written, with any quotes
	separator       string
	lineEnd         string
	encode          func(string) (string, error)
	// meant is what the rows ask for. It is nil if no amount of satoshis is right.
	meant map[string]client.Withdrawal
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// respellings are ids, and what a spreadsheet saves for each.
var respellings = map[string]string{
	"00%d7": "%d7", "%d.50": "%d.5", "2024-01-1%dT10:30:00.123456": "2024-01-1%dT10:30:00.123", "1042-%d-5": "1042-0%d-05",
	"400012345678%d012345": "400012345678%d010000", "pay-%d ": "pay-%d", "'pay-%d": "pay-%d", "pay-%d": "pay-%d",
}

func newSample(r *rand.Rand) *sample {
	t := &sample{Rand: r, separator: oneOf(r, ",", ",", ",", ";", "\t", "|"), lineEnd: oneOf(r, "\n", "\r\n"), meant: map[string]client.Withdrawal{}}
	t.encode = oneOf[encoding.Encoding](r, unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), charmap.Windows1252).NewEncoder().String
	t.columns = []string{"id", "address", "amount"}
	for _, other := range []string{"name", "date", "reference", "note"} {
		if r.IntN(2) == 0 {
			t.columns = append(t.columns, other)
		}
	}
	if r.IntN(3) > 0 {
		r.Shuffle(len(t.columns), func(i, j int) { t.columns[i], t.columns[j] = t.columns[j], t.columns[i] })
	}
	form := oneOf(r, slices.Sorted(maps.Keys(respellings))...)
	for i := range 1 + r.IntN(4) {
		w := client.Withdrawal{ID: fmt.Sprintf(form, i+1), Address: oneOf(r, addressA, addressB), Amount: int64(1000*(300+r.IntN(600)) + i)}
		cells := map[string]string{
			"id": sheet.Text(w.ID), "address": w.Address, "amount": strconv.FormatInt(w.Amount, 10), "date": "20240117",
			"name": oneOf(r, "Zoë", "Jones", `"Smith, John"`), "reference": oneOf(r, "", "4711", "INV-2"), "note": oneOf(r, "", "", "rent", "\"two\nlines\""),
		}
		var row []string
		for _, column := range t.columns {
			row = append(row, cells[column])
		}
		t.rows, t.meant[w.ID] = append(t.rows, row), w
	}
	return t
}

func (t *sample) line(cells []string) string { return strings.Join(cells, t.separator) }

func (t *sample) save() string {
	lines := append(slices.Clone(t.titles), t.line(t.columns))
	for _, row := range t.rows {
		lines = append(lines, t.line(row))
	}
	text, _ := t.encode(strings.Join(lines, t.lineEnd) + t.lineEnd) // each encoding has every character
	return text
}

// change rewrites one row's cell in a column, if there is one.
func (t *sample) change(column string, how func(string) string) {
	if row, i := oneOf(t.Rand, t.rows...), slices.Index(t.columns, column); i >= 0 && i < len(row) {
		row[i] = how(row[i])
	}
}

var damages = map[string]func(t *sample){
	"text loses its quotes": func(t *sample) {
		t.change(oneOf(t.Rand, "name", "note"), func(string) string { return "Smith" + t.separator + " John" })
	},
	"thousands are marked": func(t *sample) {
		t.change("amount", func(a string) string {
			return a[:3] + oneOf(t.Rand, ",", ".", " ", "\u00a0") + a[3:] + oneOf(t.Rand, "", " ", " sats", ".00")
		})
	},
	"ditto marks": func(t *sample) {
		column := oneOf(t.Rand, "name", "date", "reference", "note")
		for range 1 + t.IntN(3) {
			t.change(column, func(string) string { return `"` })
		}
	},
	"a stray quote": func(t *sample) {
		t.change(oneOf(t.Rand, t.columns...), func(c string) string { return oneOf(t.Rand, `"`+c, c+`"`) })
	},
	"an address is spoilt": func(t *sample) {
		t.change("address", func(a string) string { return oneOf(t.Rand, a+"\u00a0", a+"x", a[3:], "to follow") })
	},
	"a row is sorted above the header": func(t *sample) {
		if len(t.rows) > 1 {
			t.titles, t.rows = append(t.titles, t.line(t.rows[0])), t.rows[1:]
		}
	},
	"empty last cells are left out": func(t *sample) {
		for i, row := range t.rows {
			for len(row) > 1 && row[len(row)-1] == "" {
				row = row[:len(row)-1]
			}
			t.rows[i] = row
		}
	},
	"rows end in a separator": func(t *sample) {
		for i := range t.rows {
			t.rows[i] = append(t.rows[i], "")
		}
	},
	"a title": func(t *sample) {
		t.titles = append(t.titles, oneOf(t.Rand, "", "Payouts for May", "Zahlungen für Mai"))
	},
	"a spreadsheet changes an id": func(t *sample) {
		t.change("id", func(cell string) string {
			for _, before := range slices.Sorted(maps.Keys(respellings)) {
				for i := 1; i <= 4; i++ {
					if cell == sheet.Text(fmt.Sprintf(before, i)) {
						return fmt.Sprintf(respellings[before], i)
					}
				}
			}
			return cell
		})
	},
	"the amounts are in another unit": func(t *sample) {
		unit := oneOf(t.Rand, "€", "£", "SEK", "Swiss francs", "mBTC")
		switch t.meant = nil; t.IntN(3) {
		case 0:
			t.titles = append(t.titles, fmt.Sprintf(oneOf(t.Rand, "Amounts in %s", "%s payouts", "May (%s)", "Currency: %s"), unit))
		case 1:
			t.titles = append(t.titles, t.line([]string{"", "", unit}))
		default:
			t.columns = slices.Insert(t.columns, 0, oneOf(t.Rand, "Settlement currency", "Währung", "kind"))
			for i := range t.rows {
				t.rows[i] = slices.Insert(t.rows[i], 0, unit)
			}
		}
	},
}

// payTo runs a file with its usual columns named, and with or without its true control figures.
func payTo(t *testing.T, g *fakeGroup, file string, s Statement) error {
	s.Ignore = others
	_, err := g.run(t, file, s, "")
	return err
}

func (g *fakeGroup) payments() map[string]client.Withdrawal {
	paid := map[string]client.Withdrawal{}
	for id, r := range g.known {
		paid[id] = client.Withdrawal{ID: id, Address: r.Address, Amount: r.Amount}
	}
	return paid
}

func TestADamagedFileIsPaidAsItsCleanFormOrNotAtAll(t *testing.T) {
	const seeds = 8000
	names, paid := slices.Sorted(maps.Keys(damages)), 0
	for seed := range uint64(seeds) {
		file := newSample(rand.New(rand.NewPCG(seed, 0)))
		g, stated := newFakeGroup(), books(0, int64(len(file.meant)))
		for _, w := range file.meant {
			*stated.Total += w.Amount
		}
		if err := payTo(t, g, file.save(), stated); err != nil || !maps.Equal(g.payments(), file.meant) {
			t.Fatalf("seed %d: the clean file paid %v: %v\n%s", seed, g.payments(), err, file.save())
		}
		var done []string
		for range 1 + file.IntN(3) {
			done = append(done, oneOf(file.Rand, names...))
			damages[done[len(done)-1]](file)
		}
		// A changed id is as good as any until the first has been sent.
		if !slices.Contains(done, "a spreadsheet changes an id") {
			g = newFakeGroup()
		}
		if seed%2 == 0 {
			stated = Statement{}
		} else if file.meant == nil {
			*stated.Total *= 1000 // the books are in satoshis
		}
		before := g.sends
		if err := payTo(t, g, file.save(), stated); err != nil && g.sends > before || err == nil && (file.meant == nil || !maps.Equal(g.payments(), file.meant)) {
			t.Errorf("seed %d, %q: paid %v, not %v: %v\n%s", seed, done, g.payments(), file.meant, err, file.save())
		} else if err == nil {
			paid++
		}
	}
	if paid < seeds/10 || paid > seeds*9/10 {
		t.Errorf("%d of %d files were paid, which tests little", paid, seeds)
	}
}
