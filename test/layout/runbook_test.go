package layout

import (
	"slices"
	"strings"
	"testing"

	"quorate/internal/core/replica"
)

func TestTheRunbookHasEveryCauseAndDutyThatHealthNames(t *testing.T) {
	runbook := textOf(t, "../../docs/runbook.md")
	for _, cause := range slices.Concat(replica.Causes, replica.DelayCauses) {
		if !strings.Contains(runbook, "\n| `"+string(cause)+"`") {
			t.Errorf("no row for the cause %s", cause)
		}
	}
	for _, duty := range replica.Duties {
		if !strings.Contains(runbook, "`"+string(duty)+"`") {
			t.Errorf("no row for the duty %s", duty)
		}
	}
}
