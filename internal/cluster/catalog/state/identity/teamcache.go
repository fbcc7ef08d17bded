package identity

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

const (
	// cachedTeamsBytes holds the teams of some 50,000 usual users, or of 50 who are each in 20,000.
	cachedTeamsBytes = 48 << 20
	// userStripes is so many that a command which moves MembersAtOnce users makes one in 16 of the others read their teams again.
	userStripes = 1 << 14
)

// TeamCache spares a search a row for each of its user's teams.
//
// Nothing in it is ever changed or withdrawn. A key has the last epoch that may have written any row
// which the answer rests on, so all Views from that epoch on agree, and a later write makes a new key.
type TeamCache struct {
	answers *lru.Cache[teamsKey, userTeams]
	// reads lets a burst of one user's searches share a miss.
	reads singleflight.Group
	// rostersWritten is the last epoch that wrote a roster's own row, and usersWritten the last that wrote a membership, by its user's hash.
	rostersWritten atomic.Uint64
	usersWritten   [userStripes]atomic.Uint64
}

type teamsKey struct {
	user           string
	written, epoch uint64
}

// userTeams is what View.TeamsOf returns.
type userTeams struct {
	principals []string
	changed    uint64
}

// NewTeamCache takes the epoch of the stored rows.
func NewTeamCache(epoch uint64) *TeamCache {
	c := &TeamCache{answers: lru.New[teamsKey, userTeams](cachedTeamsBytes)}
	c.rostersWritten.Store(epoch)
	return c
}

func (c *TeamCache) stripeOf(user string) *atomic.Uint64 {
	return &c.usersWritten[xxhash.Sum64String(user)%userStripes]
}

// Apply takes the rows that an entry has written. It must come before any View of that epoch.
func (c *TeamCache) Apply(epoch uint64, written iter.Seq[string]) {
	for k := range written {
		switch k[0] {
		case rows.TableRoster:
			c.rostersWritten.Store(epoch)
		case rows.TableMembership:
			user, _, _ := strings.Cut(k[1:], "\x00")
			c.stripeOf(user).Store(epoch)
		}
	}
}

// TeamsOf returns the principals of a user's teams at an epoch, and the newest epoch that changed the user's teams. The
// caller must not change the slice.
func (v *View) TeamsOf(user string, epoch uint64) (principals []string, changed uint64) {
	c := v.teamCache
	if c == nil {
		return v.readTeams(user, epoch)
	}
	written := max(c.rostersWritten.Load(), c.stripeOf(user).Load())
	if written > v.meta.Epoch {
		return v.readTeams(user, epoch)
	}
	k := teamsKey{user, written, min(epoch, written)}
	if found, ok := c.answers.Get(k); ok {
		return found.principals, found.changed
	}
	shared, err, _ := c.reads.Do(fmt.Sprint(k), func() (any, error) {
		principals, changed := v.readTeams(user, epoch)
		read := userTeams{slices.Clip(principals), changed}
		if v.rows.Err() == nil {
			c.answers.Add(k, read, read.size())
		}
		return read, v.rows.Err()
	})
	v.rows.Check(err)
	read := shared.(userTeams)
	return read.principals, read.changed
}

func (t userTeams) size() (bytes int) {
	const stringOverhead = 32
	for _, principal := range t.principals {
		bytes += stringOverhead + len(principal)
	}
	return bytes
}
