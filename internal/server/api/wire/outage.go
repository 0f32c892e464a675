package wire

import (
	"fmt"
	"time"
)

// HeaderOutage, on the answer to a submission, says that the signer's rounds stood still a moment ago. It
// has two numbers: how many milliseconds ago that began, and ended. It is only advice, by which
// a client tells an outage from a slow group. It is absent once the end is older than [OutageNews].
const HeaderOutage = "Quorate-Outage"

// OutageNews is for how long answers tell of an outage.
const OutageNews = time.Second

// FormatOutage returns the value of [HeaderOutage].
func FormatOutage(began, ended time.Duration) string {
	return fmt.Sprintf("%d, %d", began.Milliseconds(), ended.Milliseconds())
}

// ParseOutage reads the value of [HeaderOutage]. One that is absent or malformed gives an empty spell.
func ParseOutage(value string) (began, ended time.Duration) {
	if value == "" {
		return 0, 0
	}
	var from, to uint32
	if _, err := fmt.Sscanf(value, "%d, %d", &from, &to); err != nil {
		return 0, 0
	}
	return time.Duration(from) * time.Millisecond, time.Duration(to) * time.Millisecond
}
