package payouts

import "testing"

func TestARowThatIsCommentedOutIsNotPaid(t *testing.T) {
	for _, mark := range []string{"#", "# ", "## ", "//", "// ", "-- ", " #"} {
		expectRead(t, "id,address,amount\n"+mark+"pay-1,$A,700\npay-2,$B,800\n", "row 2: it begins like a comment")
		expectRead(t, "name,id,address,amount\nAl,pay-1,$A,700\n"+mark+"Jo,pay-2,$B,800\n", "row 3: it begins like a comment")
		expectRead(t, "id,address,amount\n"+mark+"#EU1,$A,700\n#EU2,$B,800\n", "row 2: it begins like a comment")
		for _, other := range []string{"", "rent", "-"} {
			expectRead(t, "note,id,address,amount\n"+mark+",pay-1,$A,700\n"+other+",pay-2,$B,800\n", "row 2: it begins like a comment")
		}
		expectRead(t, "note,id,address,amount\n--,pay-1,$A,700\n"+mark+"rent,pay-2,$B,800\n", "row 3: it begins like a comment")
		expectRead(t, "note,id,address,amount\n"+mark+"rent,pay-1,$A,700\n--,pay-2,$B,800\n", "row 2: it begins like a comment")
		for _, first := range []string{"Émile", "山田", "(Jo)"} {
			expectRead(t, "name,id,address,amount\nAl,pay-1,$A,700\n"+mark+first+",pay-2,$B,800\n", "row 3: it begins like a comment")
		}
		for _, id := range []string{"pay-1", "1001", "{3f1c-a}", "-NxYz", "#EU1001"} {
			if payInTurn(t, "id,address,amount\n"+id+",$A,700\n", "id,address,amount\n"+mark+id+",$A,700\n") == nil {
				t.Errorf("%q was paid again", mark+id)
			}
		}
	}
	expectRead(t, "note,id,address,amount\n--,pay-1,$A,700\n//,pay-2,$B,800\n", "row 3: it begins like a comment")
	expectRead(t, "id,address,amount\n##1001,$A,700\n//1002,$B,800\n", "row 3: it begins like a comment")
	expectRead(t, "id,address,amount\n#1001,$A,700\n#1002,$B,800\n", "")
	expectRead(t, "id,address,amount\n'#pay-1,$A,700\npay-2,$B,800\n", "")
	expectRead(t, "note,id,address,amount\n-,pay-1,$A,700\nrent,pay-2,$B,800\n", "")
	expectRead(t, "note,id,address,amount\n--,pay-1,$A,700\n--,pay-2,$B,800\n", "")
}
