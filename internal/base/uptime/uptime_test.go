package uptime

import "testing"

func TestOnlyReadingsOfOneBootCompare(t *testing.T) {
	first := Now()
	if millis, ok := Now().Since(first); !ok || millis < 0 {
		t.Errorf("two readings are %d ms apart, and comparable: %t", millis, ok)
	}
	for _, pair := range [][2]Reading{{first, {Boot: first.Boot + 2}}, {}} {
		if _, ok := pair[0].Since(pair[1]); ok {
			t.Errorf("%v are comparable", pair)
		}
	}
}
