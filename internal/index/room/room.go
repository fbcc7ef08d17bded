// Package room is the account of a shard process's disk. Every writer of more than a few pages claims its bytes here before it begins.
//
// A disk keeps a standing Reserve, with which it can always apply a change of access or a deletion, and then merge the dead bytes away.
// Whatever stays on the disk must fit beside that reserve. Whatever gives its room back, as a merge does, may borrow the reserve.
// A writer that is refused waits, and the account remembers that for the status.
//
// The catalog's leader works out the same Books from the processes' reports. It admits pushes, refilings, replicas and splits by them,
// so a process refuses only what the leader's estimate has missed, or what a twin's larger disk has room for.
package room

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

// Work is a kind of writer, as the status names it.
type Work string

// The kinds of work.
const (
	Pushes   Work = "pushes"
	Copies   Work = "copies"
	Splits   Work = "splits"
	Merges   Work = "merges"
	Upgrades Work = "upgrades"
)

const (
	// WaitLasts is how long a refusal shows as a wait. A writer that still waits has asked again by then.
	WaitLasts = 5 * time.Second
	// A claim that is at most one part in smallShare of the open ones takes no turn with them, since pushes wait for small merges.
	smallShare = 8
)

// ErrTurn refuses a writer until others have ended. The account takes those to have written nothing yet, so it can't tell if both would fit.
var ErrTurn = errors.New("the disk may have room for only one large writer at a time")

// Shortage is a refusal. It counts as the error of a full disk.
type Shortage struct {
	Work Work
	// Bytes is how much more free space the work needs.
	Bytes int64
}

func (s Shortage) Error() string {
	return fmt.Sprintf("%s wait for %s more free space on the disk", s.Work, humanize.IBytes(uint64(s.Bytes)))
}

// Unwrap returns the system's error for a full disk.
func (s Shortage) Unwrap() error { return syscall.ENOSPC }

// Need is what a writer claims.
type Need struct {
	Work Work
	// Peak is the most that it has written at any time, and Lasting is by how much the disk's replicas have grown at its end.
	Peak, Lasting int64
}

// Account is safe for concurrent use. The nil Account grants every claim.
type Account struct {
	free func() (bytes int64, isKnown bool)

	mu    sync.Mutex
	books *Books
	// open sums the claims that haven't ended.
	open Need
	// ended sums the lasting bytes of all that have, and booked is the part of it that books include.
	ended, booked int64
	waits         map[Work]wait
}

type wait struct {
	bytes int64
	asked time.Time
}

// NewAccount takes a function that returns the disk's free space at the moment.
func NewAccount(free func() (bytes int64, isKnown bool)) *Account {
	return &Account{free: free, waits: map[Work]wait{}}
}

// Audit replaces the books with those that measure returns. Calls must not overlap.
func (a *Account) Audit(measure func() *Books) {
	a.mu.Lock()
	ended := a.ended
	a.mu.Unlock()
	books := measure()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.books, a.booked = books, ended
}

// Claim holds room until release is called. The error is a Shortage, or ErrTurn.
func (a *Account) Claim(need Need) (release func(), err error) {
	if a == nil {
		return func() {}, nil
	}
	free, isKnown := a.free()
	a.mu.Lock()
	defer a.mu.Unlock()
	if !isKnown {
		return a.hold(need), nil
	}
	lacking := a.lacking(need, free)
	switch {
	case a.open.Peak > 0 && need.Peak*smallShare > a.open.Peak && need.Peak+a.open.Peak > free:
		return nil, ErrTurn
	case lacking > 0:
		a.waits[need.Work] = wait{lacking, time.Now()}
		return nil, Shortage{need.Work, lacking}
	}
	return a.hold(need), nil
}

// ClaimAlone is for work that frees room, and may need far less than it claims. It is refused only while another writer has borrowed room.
func (a *Account) ClaimAlone(need Need) (release func(), ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open.Peak > 0 {
		return nil, false
	}
	return a.hold(need), true
}

// Lacking returns how many bytes a claim would be short of. It claims nothing.
func (a *Account) Lacking(need Need) int64 {
	if a == nil {
		return 0
	}
	free, isKnown := a.free()
	if !isKnown {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(0, a.lacking(need, free))
}

// lacking is Lacking for a caller who holds mu.
func (a *Account) lacking(need Need, free int64) (bytes int64) {
	bytes = need.Peak - free
	if need.Lasting > 0 && a.books != nil {
		bytes = max(bytes, need.Lasting+a.open.Lasting+a.ended-a.booked-a.books.Spare())
	}
	return bytes
}

// hold opens a claim. The caller holds mu.
func (a *Account) hold(need Need) (release func()) {
	lasting := max(0, need.Lasting)
	a.open.Peak += need.Peak
	a.open.Lasting += lasting
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.open.Peak -= need.Peak
		a.open.Lasting -= lasting
		a.ended += lasting
	})
}

// Unclaimed returns the free space that neither the reserve nor any writer has a claim on. It is for files that Spur can do without.
func (a *Account) Unclaimed() (bytes int64, isKnown bool) {
	bytes, isKnown = a.free()
	a.mu.Lock()
	defer a.mu.Unlock()
	bytes -= a.open.Peak
	if a.books != nil {
		bytes -= a.books.Reserve() + PerByte*a.books.Unwritten
	}
	return bytes, isKnown
}

// NoteFull records that some work has met a full disk, though it needed no claim or had one.
func (a *Account) NoteFull(work Work) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var bytes int64
	if a.books != nil {
		bytes = -a.books.Spare()
	}
	a.waits[work] = wait{max(1, bytes), time.Now()}
}

// Waits returns the work that has lately been refused, in order.
func (a *Account) Waits(now time.Time) (waits []Shortage) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.waits, func(_ Work, w wait) bool { return now.Sub(w.asked) >= WaitLasts })
	for work, w := range a.waits {
		waits = append(waits, Shortage{work, w.bytes})
	}
	slices.SortFunc(waits, func(a, b Shortage) int { return cmp.Compare(a.Work, b.Work) })
	return waits
}
