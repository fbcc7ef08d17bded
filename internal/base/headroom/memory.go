package headroom

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Memory is the bytes that a process may use, and how many of them are free or hold only the kernel's cache of files.
type Memory struct {
	Limit, Spare int64
	// Machine is all that the machine has.
	Machine int64
}

// cgroupFiles names what one version of cgroups says of memory.
type cgroupFiles struct {
	root, usage string
	// limits each hold a number of bytes past which the group is killed or throttled.
	limits []string
	// cached are the lines of memory.stat that count files' pages, in the group and those below it.
	cached [2]string
}

var (
	cgroupV1 = cgroupFiles{"/sys/fs/cgroup/memory", "memory.usage_in_bytes", []string{"memory.limit_in_bytes"}, [2]string{"total_active_file", "total_inactive_file"}}
	cgroupV2 = cgroupFiles{"/sys/fs/cgroup", "memory.current", []string{"memory.max", "memory.high"}, [2]string{"active_file", "inactive_file"}}
)

// ReadMemory returns the tightest of the machine's memory and that of the process's cgroups, and its limit on data.
// It returns false on a system that doesn't say.
func ReadMemory() (Memory, bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return Memory{}, false
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil || info.MemTotalBytes == nil {
		return Memory{}, false
	}
	memory := Memory{Limit: int64(*info.MemTotalBytes), Spare: int64(*info.MemAvailableBytes), Machine: int64(*info.MemTotalBytes)}
	self, err := proc.Self()
	if err != nil {
		return memory, true
	}
	memory = tightenByRlimit(memory, self)
	groups, _ := self.Cgroups() // A kernel may have none.
	for _, group := range groups {
		if slices.Contains(group.Controllers, "memory") {
			memory = cgroupV1.tighten(memory, group.Path)
		} else if group.HierarchyID == 0 {
			memory = cgroupV2.tighten(memory, group.Path)
		}
	}
	return memory, true
}

// tightenByRlimit applies RLIMIT_DATA, which `ulimit -d` and systemd's LimitDATA set.
func tightenByRlimit(memory Memory, self procfs.Proc) Memory {
	limits, err := self.Limits()
	if err != nil || limits.DataSize >= uint64(memory.Limit) {
		return memory
	}
	status, _ := self.NewStatus() // Without it, nothing counts as used.
	memory.Limit = int64(limits.DataSize)
	memory.Spare = min(memory.Spare, memory.Limit-int64(status.VmData))
	return memory
}

// tighten applies the limits of a group and of those above it. In a container, only the root may be there to read.
func (c cgroupFiles) tighten(memory Memory, group string) Memory {
	machine := memory.Limit
	for group = filepath.Join("/", group); ; group = filepath.Dir(group) {
		dir := filepath.Join(c.root, group)
		stat := readStat(dir)
		limit := c.limitOf(dir, stat)
		if limit < machine {
			usage, _ := readNumber(filepath.Join(dir, c.usage))
			memory.Limit = min(memory.Limit, limit)
			memory.Spare = min(memory.Spare, limit-usage+stat[c.cached[0]]+stat[c.cached[1]])
		}
		if group == "/" {
			return memory
		}
	}
}

// inheritedLimit is the line of memory.stat by which version 1 shows the limits of groups that a container can't see.
const inheritedLimit = "hierarchical_memory_limit"

func (c cgroupFiles) limitOf(dir string, stat map[string]int64) int64 {
	limit := cmp.Or(stat[inheritedLimit], math.MaxInt64)
	for _, name := range c.limits {
		bytes, limited := readNumber(filepath.Join(dir, name))
		if limited {
			limit = min(limit, bytes)
		}
	}
	return limit
}

func readStat(dir string) map[string]int64 {
	text, _ := os.ReadFile(filepath.Join(dir, "memory.stat")) // Without it, nothing counts as spare that isn't free.
	stat := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		stat[name], _ = strconv.ParseInt(value, 10, 64)
	}
	return stat
}

// readNumber returns false for a file that is absent, or says "max".
func readNumber(path string) (int64, bool) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, false
	}
	n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return n, err == nil
}
