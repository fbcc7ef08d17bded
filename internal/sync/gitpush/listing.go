package gitpush

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// askWithin bounds how long a remote that hangs holds up the other sources of `spur up`.
	askWithin = 15 * time.Second
	// listingLasts keeps a follower, which tries a refused push again each second, from asking as often.
	listingLasts = 5 * time.Minute
)

// listing remembers what a clone's own remote has answered, until the clone next fetches or pushes. The zero value is ready.
type listing struct {
	url     string
	tracked []git.Ref
	expires time.Time

	tips []string
	err  error
}

// of returns the tips of what the remote of the work tree at dir lists.
func (l *listing) of(ctx context.Context, p *provenance, dir string) ([]string, error) {
	name := p.urls.ownName()
	if l.url == p.urls[name] && slices.Equal(l.tracked, p.tracked) && time.Now().Before(l.expires) {
		return l.tips, l.err
	}
	fetched := map[string]string{}
	for _, ref := range p.tracked {
		if branch, isOwn := strings.CutPrefix(ref.Name, name+"/"); isOwn {
			fetched[api.BranchPrefix+branch] = ref.Commit
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	*l = listing{url: p.urls[name], tracked: p.tracked, expires: time.Now().Add(listingLasts)}
	l.tips, l.err = p.clone.AskRemote(ctx, dir, l.url, fetched)
	return l.tips, l.err
}
