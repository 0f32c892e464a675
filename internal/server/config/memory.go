package config

import "github.com/KimMachineGun/automemlimit/memlimit"

// Collecting garbage takes up to a tenth of a busy signer's core under the least default, and a few hundredths under the most.
const leastDefaultMiB, mostDefaultMiB = 900, 1600

// defaultMemoryMiB leaves most of a host's memory to the cache of its files, and to other programs.
func defaultMemoryMiB(hostBytes uint64) int64 {
	return int64(min(max(hostBytes>>20*2/5, leastDefaultMiB), mostDefaultMiB))
}

// hostMemory returns the machine's memory, or its container's if that is less. It is 0 if unknown.
func hostMemory() uint64 {
	bytes, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(bytes, limit)
	}
	return bytes
}
