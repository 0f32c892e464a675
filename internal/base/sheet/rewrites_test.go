package sheet

import (
	"strings"
	"testing"
)

func TestWhichIDsASpreadsheetRewrites(t *testing.T) {
	for list, want := range map[string]bool{
		"007|00|1E5|12e-3|1234567890123456|+5|-5|$5|(5)|5%|5.|.5|1,001|7+|=1+1|-1+3|-A1|@sum(1)|true|WAHR| abc|abc |1 1/2|13:30|7am|7:1001|" +
			"1-2|1/2/27|2027-1|1-2027|2027-01-31|2027-01-31T10:30:00|2-Jan|09/out|MARCH1|sept-2|jan-2027|Okt 24|Wed 2024-01-17": true,
		"0|1001|123456789012345|INV-1001|inv-007|#1001|#007|T1001|E5|1001A|1001-1|10001-01|2027-001|2027-01-001|20270131-1|may-001|DEC-1001|" +
			"out-7|VEN-1001|pay-2027-01-31|-NxYz|a_1|1_2|rent|550e8400-e29b-41d4-a716-446655440000|55018400-e291-41e4-8716-446655440000|" +
			"0001e234567890123456789012345678|1001 rent": false,
	} {
		for id := range strings.SplitSeq(list, "|") {
			if Rewrites(id) != want {
				t.Errorf("%q: got %v", id, !want)
			}
			if want && Text(id) == id {
				t.Errorf("an export leaves %q unmarked", id)
			}
		}
	}
}
