package replica

import (
	"quorate/internal/core/group"
)

// These have moved to package group.
var (
	ErrDiverged   = group.ErrDiverged
	Used          = group.Used
	Vital         = group.Vital
	Repeated      = group.Repeated
	NeededHistory = group.NeededHistory
)

// Outgoing has too.
type Outgoing = group.Outgoing
