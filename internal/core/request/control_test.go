package request

import (
	"reflect"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

func readByOldPlans(body []byte) *Batch {
	return ReadSingleBatch(codec.NewReader((&Batch{Body: body}).AppendSingle(nil)), bitcoin.Regtest)
}

func TestItemsAboutRequests(t *testing.T) {
	var body Body
	body.AddCancel("a")
	body.AddApproval("shop", "b", address, 1000)
	body.Add("c", address, 1000)
	body.RetryLastIfShort()
	want := []Withdrawal{{ID: "a", Cancel: true}, {ID: "b", Script: script, Amount: 1000, Reviews: "shop"}, {ID: "c", Script: script, Amount: 1000, RetryIfShort: true}}
	if b, err := parse(string(body.Bytes())); err != nil || !reflect.DeepEqual(b.Items, want) {
		t.Errorf("%+v, %v", b, err)
	}
	for _, w := range readByOldPlans(body.Bytes()).Items {
		if w.Invalid == nil {
			t.Errorf("plans 1 to 4 now take %+v", w)
		}
	}
}

// Each of these would be a payment if its fault were overlooked.
func TestAMiswordedCancelOrApprovalPaysNothing(t *testing.T) {
	for _, more := range []string{
		`"cancel":true`, `"cancel":false`, `"cancel":"true"`, `"approve":""`, `"approve":true`, `"approve":null`, `"if_short":"wait"`,
		`"if_repeat":true`, `"if_repeat":"pay"`, `"if_repeat":"stop","approve":"shop"`,
		`"bump":5`, `"bump":0`, `"bump":null`,
		`"reject":"shop"`, `"reason":"no"`, `"reason":""`, `"reject":"","reason":"no"`, `"reject":true,"reason":"no"`, `"approve":"shop","reason":"no"`,
		`"approve":"shop","reject":"shop","reason":"no"`, `"reject":"shop","approve":"shop"`, `"reject":"shop","reason":7`, `"reject":"shop","reason":" "`,
		`"reject":"shop","reason":"a\nb"`, `"reject":"shop","reason":"\u202e"`, `"reject":"shop","reason":"\ud800"`, "\"reject\":\"shop\",\"reason\":\"\xff\"",
		`"reject":"shop","reason":"` + strings.Repeat("é", MaxReason/2+1) + `"`,
	} {
		if b, err := parse(list(item(`"x"`, quoted(address), "1000,"+more))); err != nil || b.Items[0].Invalid == nil {
			t.Errorf("%s: %+v, %v", more, b, err)
		}
	}
}

func TestABumpIsAnIDAndAWholeRate(t *testing.T) {
	for rest, rate := range map[string]int32{
		`50`: 50, `2147483647`: MaxBump, `2147483648`: 0, `0`: 0, `-1`: 0, `1.5`: 0, `1e2`: 0, `"5"`: 0, `true`: 0,
		`5,"cancel":true`: 0, `5,"approve":"shop"`: 0, `5,"amount":1000`: 0, `5,"bump":5`: 0,
	} {
		b, err := parse(list(`{"id":"x","bump":` + rest + `}`))
		if err != nil || b.Items[0].Bump != rate || b.Items[0].Cancel || (b.Items[0].Invalid == nil) != (rate > 0) {
			t.Errorf("%s: %+v, %v", rest, b, err)
		}
	}
}

func TestABatchAsksToRetryIfShort(t *testing.T) {
	const retry = `"if_short":"retry"`
	items := `"withdrawals":[` + good + `]`
	for fields, sound := range map[string]bool{
		items + "," + retry: true, retry + "," + items: true, items + " , " + retry: true,
		retry: false, retry + "," + items + "," + retry: false, items + `,"if_short":"wait"`: false,
	} {
		body := "{" + fields + "}"
		if b, err := parse(body); (err == nil) != sound || sound && !b.RetryIfShort || readByOldPlans([]byte(body)) != nil {
			t.Errorf("%s: %+v, %v", body, b, err)
		}
	}
}
