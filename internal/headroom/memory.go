package headroom

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// assumedMemory is that of a small machine, for a system that doesn't say.
const assumedMemory = 4 << 30

// MemoryLimit returns the bytes that the process may use: the machine's, or its cgroup's if that is less.
func MemoryLimit() uint64 {
	limit, err := memlimit.FromSystem()
	if err != nil {
		limit = assumedMemory
	}
	if group, err := memlimit.FromCgroup(); err == nil {
		limit = min(limit, group)
	}
	return limit
}

// SpareShare returns the share of the machine's memory that is free, or that the kernel could free.
// It is 1 on a system that doesn't say.
func SpareShare() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 1
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailable == nil || info.MemTotal == nil {
		return 1
	}
	return float64(*info.MemAvailable) / float64(*info.MemTotal)
}
