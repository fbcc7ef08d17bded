package audit

import (
	"os"
	"syscall"

	"github.com/spur-search/spur/internal/base/lru"
)

const (
	// A caller's lines may take one part in freeParts of the space that is still free. So one caller gets a fifth
	// of an empty disk, and each further one less.
	freeParts = 4
	// All callers without a token together may take as much as stays free, and each address one part
	// in strangersParts of what is left of that. So it takes about a hundred floods to shut out the rest.
	strangersParts = 16
	// leastShare is a few lines. It spares most requests a look at the disk, and on a full disk they learn of that.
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

// shares counts each caller's bytes in the present file, since the process began.
type shares struct {
	// file is the file as it was after the last line, or nil.
	file      os.FileInfo
	byCaller  *lru.Cache[Caller, int64]
	anonymous int64
}

func newShares() shares { return shares{byCaller: lru.New[Caller, int64](countedCallersBytes)} }

func (s *shares) add(who Caller, bytes int) {
	taken, _ := s.byCaller.Get(who.key())
	s.byCaller.Add(who.key(), taken+int64(bytes), len(who.User)+len(who.Address))
	if who.User == "" {
		s.anonymous += int64(bytes)
	}
}

// follow starts the counts again if the file has been renamed away or cut short.
func (s *shares) follow(path string) {
	file, err := os.Stat(path)
	if s.file != nil && (err != nil || !os.SameFile(file, s.file) || file.Size() < s.file.Size()) {
		*s = newShares()
	}
	s.file = file
}

// SharesTaken returns how many times their share of the disk a caller's lines have taken. Whoever has
// taken a whole one must be refused before they read, so that the disk keeps room for the lines of others.
func (l *Log) SharesTaken(who Caller) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	isAmongBusyStrangers := who.User == "" && l.shares.anonymous >= leastShare
	if l.shares.of(who) < leastShare && !isAmongBusyStrangers {
		return 0
	}
	l.shares.follow(l.path)
	free, err := l.FreeBytes()
	if err != nil {
		return 0 // The line's write will fail too, and say why.
	}
	taken := float64(l.shares.of(who))
	if who.User != "" {
		return taken / float64(max(leastShare, free/freeParts))
	}
	alone := taken / float64(max(leastShare, (free-l.shares.anonymous)/strangersParts))
	together := float64(l.shares.anonymous) / float64(max(leastShare, free))
	return max(alone, together)
}

func (s *shares) of(who Caller) int64 {
	taken, _ := s.byCaller.Get(who.key())
	return taken
}

func freeBytes(dir string) (int64, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}
