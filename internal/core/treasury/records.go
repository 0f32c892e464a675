package treasury

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

const (
	recordsInPage = 64
	cachedPages   = 512 // of records, besides those that have changed since the last flush
	quietPages    = 16  // the same, while nothing is in flight
)

// records holds every request for ever, in pages by number. Numbers start at 1.
//
// A record doesn't hold its status, which follows from its template's. So most pages are written
// once, and a confirmation touches none.
type records struct {
	store   *paged.Store
	count   uint64
	horizon horizon
	changed *paged.Table[recordPage] // since the last flush
	// Pages as they were last flushed, by number, wrapping around. So a trial can only bring in true ones.
	cache *[cachedPages]*recordPage `state:"shared"`

	ids       *ids.Index `state:"shared"` // it undoes its own changes
	lastFound uint64     // the request that the last search for an id found, or 0
}

func newRecords(s *paged.Store) records {
	return records{store: s, changed: paged.NewTable[recordPage](s), cache: new([cachedPages]*recordPage), ids: ids.Open(s, spaceIDs, 0)}
}

// A recordPage is kept as it is stored, so a flush encodes nothing and the collector scans nothing.
type recordPage struct {
	number uint64
	data   []byte
	starts [recordsInPage]uint16
}

// A record is stored as its requester, id, script, amount and refusal. If there is no refusal, its
// progress follows: its [reason], then its template's number, its vout and the txid once it
// has those. Until then the txid's place has the key that signed it. Progress has a fixed
// size, and is the only part that changes.
//
// A record needn't grow to say more. What is the same for a whole template, such as its fee, can be kept
// once under the template's number, and what is the same for an epoch's requests under a span of theirs.
// For anything else, the numbers above the last refusal are free to mark a longer record.
type record struct {
	number     uint64
	requester  int
	id, script []byte
	amount     bitcoin.Amount
	refusal    request.Code
	progress   []byte
}

const (
	progressSize = 1 + 8 + len(bitcoin.TxID{})
	templateBits = 48 // of the eight bytes; vout has the rest, which format 1 left zero
)

// refusals gives each reason its stored number. Add to the end only.
var refusals = []request.Code{
	"", request.CodeInsufficientFunds, request.CodeAmountLimit, request.CodeVolumeLimit, request.CodeAddressDenied,
	request.CodeAmountTooSmall, request.CodeCancelled, request.CodeExpired, // the last two only for a barred or inherited id: see [reason.refuses]
}

func (r record) reason() reason { return reason(r.progress[0] &^ marks) }
func (r record) template() uint64 {
	return binary.LittleEndian.Uint64(r.progress[1:]) & (1<<templateBits - 1)
}
func (r record) vout() uint32 {
	return uint32(binary.LittleEndian.Uint64(r.progress[1:]) >> templateBits)
}
func (r record) txid() bitcoin.TxID { return bitcoin.TxID(r.progress[9:]) }
func (r record) key() [32]byte      { return [32]byte(r.progress[9:]) }

// allowance is what a waiting request may still spend on fees, or 0 if it has no bound. It is in the template's place.
func (r record) allowance() bitcoin.Amount {
	return bitcoin.Amount(binary.LittleEndian.Uint64(r.progress[1:]))
}

// add returns the new record as it is stored, without its progress. Its number is then count.
func (rs *records) add(hash uint64, requester int, key [32]byte, w *request.Withdrawal, refusal request.Code) (content []byte) {
	number, i := rs.count/recordsInPage, rs.count%recordsInPage
	if i == 0 {
		room := 0 // a page is likely to be as large as the one before
		if last := cmp.Or(rs.changed.Peek(number-1), rs.cache[(number-1)%cachedPages]); last != nil {
			room = len(last.data) * 9 / 8
		}
		*rs.changed.Get(number) = recordPage{number: number, data: make([]byte, 0, room)}
	}
	p := rs.change(number)
	p.starts[i] = uint16(len(p.data))
	b := codec.AppendBytes(codec.AppendBytes(codec.AppendInt(p.data, requester), w.ID), w.Script)
	b = codec.AppendInt(codec.AppendUvarint(b, uint64(w.Amount)), slices.Index(refusals, refusal))
	content = b[len(p.data):]
	if refusal == "" {
		b = append(append(b, make([]byte, progressSize-len(key))...), key[:]...)
	}
	p.data = b
	rs.count++
	rs.ids.Add(hash)
	if refusal != "" {
		rs.noteRare(request.Refused, rs.count)
	}
	return content
}

// get returns a record that exists. Its id and script stay valid; its progress is valid until the
// records next change. A request is read several times on its way, so this checks nothing again.
func (rs *records) get(number uint64) record {
	if rs.horizon.covers(number) {
		if data := rs.straggler(number); data != nil {
			return parseRecord(number, data)
		}
	}
	p := rs.page((number - 1) / recordsInPage)
	return parseRecord(number, p.data[p.starts[(number-1)%recordsInPage]:])
}

func parseRecord(number uint64, data []byte) record {
	requester, at := binary.Uvarint(data)
	size, n := binary.Uvarint(data[at:])
	id := data[at+n:][:size:size]
	at += n + len(id)
	size, n = binary.Uvarint(data[at:])
	script := data[at+n:][:size:size]
	at += n + len(script)
	amount, n := codec.Uvarint(data[at:])
	at += n
	refusal, n := binary.Uvarint(data[at:])
	at += n
	r := record{number, int(requester), id, script, bitcoin.Amount(amount), refusals[refusal], nil}
	if refusal == 0 {
		r.progress = data[at:][:progressSize:progressSize]
	}
	return r
}

// checkRecord reads past a record from the disk, and fails unless [records.get] can read it.
func checkRecord(r *codec.Reader) {
	r.Int(rules.MaxRequester)
	r.Bytes(request.MaxID)
	r.Bytes(bitcoin.MaxScript)
	bitcoin.ReadAmount(r)
	if r.Int(len(refusals)-1) == 0 {
		r.Take(progressSize)
	}
}

func (rs *records) setReason(number uint64, why reason) {
	progress := rs.changeProgress(number)
	progress[0] = progress[0]&marks | byte(why)
	if why == forReview {
		rs.noteRare(request.Pending, number)
	} else if why.refuses() != "" {
		rs.noteRare(request.Refused, number)
	}
}

func (rs *records) setAllowance(number uint64, allowance bitcoin.Amount) {
	binary.LittleEndian.PutUint64(rs.changeProgress(number)[1:], uint64(allowance))
}

// setTemplate notes which output pays an admitted request.
func (rs *records) setTemplate(number, template uint64, vout int, txid *bitcoin.TxID) {
	progress := rs.changeProgress(number)
	progress[0] = progress[0]&marks | byte(planned)
	binary.LittleEndian.PutUint64(progress[1:], template|uint64(vout)<<templateBits)
	*(*bitcoin.TxID)(progress[9:]) = *txid
}

func (rs *records) changeProgress(number uint64) *[progressSize]byte {
	data := slices.Clone(rs.straggler(number))
	if data != nil {
		rs.store.Set(stragglerKey(number), data)
	} else {
		invariant.Assert(!rs.horizon.covers(number), "no page behind the horizon changes")
		data = rs.within(rs.change((number-1)/recordsInPage), number)
	}
	return (*[progressSize]byte)(data[len(data)-progressSize:])
}

// within returns a record's bytes in its page.
func (rs *records) within(p *recordPage, number uint64) []byte {
	end := len(p.data)
	if number%recordsInPage != 0 && number < rs.count {
		end = int(p.starts[number%recordsInPage])
	}
	return p.data[p.starts[(number-1)%recordsInPage]:end]
}

func (rs *records) change(number uint64) *recordPage {
	p := rs.changed.Get(number)
	if p.data == nil {
		*p = *rs.flushed(number)
		p.data = append(make([]byte, 0, cap(p.data)), p.data...) // the store may have kept it
	}
	return p
}

func (rs *records) page(number uint64) *recordPage {
	if p := rs.changed.Peek(number); p != nil {
		return p
	}
	return rs.flushed(number)
}

func (rs *records) flushed(number uint64) *recordPage {
	slot := &rs.cache[number%cachedPages]
	if *slot == nil || (*slot).number != number {
		*slot = rs.read(number)
	}
	return *slot
}

func (rs *records) read(number uint64) *recordPage {
	p := &recordPage{number: number, data: slices.Clip(rs.store.Get(recordKey(number)))}
	r := codec.NewReader(p.data)
	for i := range min(recordsInPage, rs.count-number*recordsInPage) {
		p.starts[i] = uint16(len(p.data) - r.Len())
		checkRecord(r)
	}
	if err := r.Close(); err != nil {
		paged.Corrupt("page %d of the records: %v", number, err)
	}
	return p
}

func (rs *records) save() {
	for number := range rs.changed.Numbers() {
		p := rs.changed.Peek(number)
		rs.store.Set(recordKey(number), p.data)
		rs.cache[number%cachedPages] = p
		rs.changed.Delete(number)
	}
	rs.ids.Save()
	rs.horizon.save(rs.store)
}

func (rs *records) load(count uint64) {
	rs.count, rs.horizon = count, readHorizon(rs.store)
	rs.ids = ids.Open(rs.store, spaceIDs, count-rs.horizon.skipped)
}

// keepNewest empties the cache of all but the last few pages.
func (rs *records) keepNewest() {
	for i, p := range rs.cache {
		if p != nil && p.number+quietPages <= rs.count/recordsInPage {
			rs.cache[i] = nil
		}
	}
}

func recordKey(page uint64) paged.Key { return paged.Key{Space: spaceRecords, Page: page} }
