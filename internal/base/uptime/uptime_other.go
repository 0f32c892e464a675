//go:build !linux

package uptime

func ofHost() (Reading, bool) { return Reading{}, false }
