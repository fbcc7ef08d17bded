package audit

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// A caller's lines may take one part in freeParts of the space that is still free. So one caller gets a fifth
	// of an empty disk, and each further one less.
	freeParts = 4
	// All callers without a token together may take as much as stays free, and each address one part
	// in strangersParts of what is left of that. So it takes about a hundred floods to shut out the rest.
	strangersParts = 16
	// leastShare is a few lines. It spares most requests a look at the disk.
	leastShare = 32 << 10
	// countedCallersBytes holds the counts of some 100,000 callers. Those who have been silent longest are forgotten.
	countedCallersBytes = 16 << 20
)

// Caller is whose lines count together: a user's, or without a name those from one address.
type Caller struct {
	User, Address string
	// Pushes sets a token that can only push apart from a user of its name.
	Pushes bool
}

func (c Caller) key() Caller {
	if c.User != "" {
		c.Address = ""
	}
	return c
}

// shares counts each caller's bytes in the log and its rotated files, since the process began.
// When those files shrink, every count shrinks by the same part.
type shares struct {
	// onDisk is the size of the files, as far as is known.
	onDisk int64
	// decay sums the logarithms of the parts by which they have shrunk.
	decay     float64
	byCaller  *lru.Cache[Caller, count]
	anonymous count
}

// count is a number of bytes, and the decay when it was that.
type count struct{ bytes, decay float64 }

func newShares() shares { return shares{byCaller: lru.New[Caller, count](countedCallersBytes)} }

func (s *shares) now(c count) float64 { return c.bytes * math.Exp(s.decay-c.decay) }

func (s *shares) add(who Caller, bytes int) {
	s.byCaller.Add(who.key(), count{s.of(who) + float64(bytes), s.decay}, len(who.User)+len(who.Address))
	if who.User == "" {
		s.anonymous = count{s.now(s.anonymous) + float64(bytes), s.decay}
	}
}

// measure gives callers back what has left the log's folder.
func (s *shares) measure(path string) {
	size, err := sizeWithRotated(path)
	switch {
	case err != nil:
		return // It can't be told, so nothing is given back.
	case size == 0:
		*s = newShares()
	case size < s.onDisk:
		s.decay += math.Log(float64(size) / float64(s.onDisk))
	}
	s.onDisk = size
}

// sizeWithRotated counts the files beside the log whose names begin as its own does, such as audit.log.2.gz or audit-monday.log.
func sizeWithRotated(path string) (size int64, _ error) {
	stem := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), stem) {
			continue
		}
		file, err := os.Stat(filepath.Join(filepath.Dir(path), entry.Name()))
		if err == nil && file.Mode().IsRegular() {
			size += file.Size()
		}
	}
	return size, err
}

// SharesTaken returns how many times their share of the disk a caller's lines have taken. Whoever has
// taken a whole one must be refused before they read, so that the disk keeps room for the lines of others.
func (l *Log) SharesTaken(who Caller) float64 {
	taken, _ := wait.Through(l.disk, func() (float64, error) { return l.sharesTaken(who), nil }) // If the disk hangs, a line's write will say so.
	return taken
}

func (l *Log) sharesTaken(who Caller) float64 {
	isAmongBusyStrangers := who.User == "" && l.shares.now(l.shares.anonymous) >= leastShare
	if l.shares.of(who) < leastShare && !isAmongBusyStrangers {
		return 0
	}
	free, err := l.FreeBytes()
	if err != nil || free < leastShare {
		return 0 // No room is left to keep for others. A line's write will fail, and say why.
	}
	if l.shares.taken(who, float64(free)) >= 1 {
		l.shares.measure(l.path)
	}
	return l.shares.taken(who, float64(free))
}

func (s *shares) taken(who Caller, free float64) float64 {
	if who.User != "" {
		return s.of(who) / max(leastShare, free/freeParts)
	}
	anonymous := s.now(s.anonymous)
	alone := s.of(who) / max(leastShare, (free-anonymous)/strangersParts)
	return max(alone, anonymous/max(leastShare, free))
}

func (s *shares) of(who Caller) float64 {
	taken, _ := s.byCaller.Get(who.key())
	return s.now(taken)
}

func freeBytes(dir string) (int64, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}
