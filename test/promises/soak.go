package main

import "slices"

// What --soak adds to the signers' configuration, and to each policy.
const (
	// With the least memory the caches fill early, so what grows after that is a leak.
	soakConfig = "memory_mib = 384\n"

	// Every payment is counted in a window that fills and rolls, and none reaches the limit.
	soakWindow = "volume_window = \"10m\"\n"
	soakLimit  = "volume_limit = 1_000_000_000_000\n"
)

// veteran is the signer that a soak never restarts, since that would hide a leak.
const veteran = signers - 1

// order shuffles the signers for an episode. A soak's veteran comes last, where no usual episode touches its disk.
func (f *faults) order() []int {
	s := f.random.Perm(len(f.api.signers))
	if f.soak {
		s = append(withoutVeteran(s), veteran)
	}
	return s
}

// spare freezes a soak's veteran if it is among those to be killed, and returns the rest.
func (f *faults) spare(victims []int) []int {
	if !f.soak || !slices.Contains(victims, veteran) {
		return victims
	}
	f.freeze([]int{veteran})
	return withoutVeteran(victims)
}

func withoutVeteran(s []int) []int {
	return slices.DeleteFunc(slices.Clone(s), func(node int) bool { return node == veteran })
}
