package client

import "testing"

func TestSignersThatTrailDoNotHelpALiarBlankATime(t *testing.T) {
	dated := word{content: content{id: "a", number: 1}, status: Confirmed, txid: "t", figures: figures{300, 10, 20}}
	blanked, trailing := dated, dated
	blanked.confirmed, trailing.confirmed, trailing.status = 0, 0, Submitted
	var b ballot
	for signer, w := range []word{blanked, dated, dated, trailing, trailing} {
		b.add(signer, &w)
	}
	if w, ok := b.believed(countsOf(3, 5)); ok && w.status == Confirmed && w.confirmed == 0 {
		t.Error("it is confirmed at no time")
	}
	b.add(3, &dated)
	if w, ok := b.believed(countsOf(3, 5)); !ok || w.figures != dated.figures {
		t.Errorf("believed %+v: %v", w, ok)
	}
}
