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

	listed git.Listed
	err    error
}

// askRemote returns what a clone's own remote lists.
func (s *Source) askRemote(ctx context.Context, urls remotes, tracked []git.Ref) (git.Listed, error) {
	l, name := &s.listing, urls.ownName()
	if l.url == urls[name] && slices.Equal(l.tracked, tracked) && time.Now().Before(l.expires) {
		return l.listed, l.err
	}
	fetched := map[string]string{}
	for _, ref := range tracked {
		if branch, isOwn := strings.CutPrefix(ref.Name, name+"/"); isOwn {
			fetched[api.BranchPrefix+branch] = ref.Commit
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	*l = listing{url: urls[name], tracked: tracked, expires: time.Now().Add(listingLasts)}
	clone, _ := s.folderClone()
	l.listed, l.err = clone.AskRemote(ctx, s.Path, l.url, fetched)
	return l.listed, l.err
}
