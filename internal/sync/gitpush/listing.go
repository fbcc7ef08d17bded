package gitpush

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// askWithin bounds how long a remote that hangs holds up a push.
	askWithin = 15 * time.Second
	// followerWaits is enough for most remotes. A follower takes a slower answer at a later look, so that its other sources go on.
	followerWaits = time.Second
	// listingLasts keeps a follower, which tries a refused push again each second, from asking as often.
	listingLasts = 5 * time.Minute
)

var errStillAsking = errors.New("the remote hasn't answered yet")

// listing is one question to a clone's own remote. Its answer holds until the clone next fetches or pushes.
type listing struct {
	url     string
	fetched map[string]string
	began   time.Time
	// answer may be read once done is closed.
	done   chan struct{}
	answer answer
	// taken is what askRemote last returned.
	taken answer
}

type answer struct {
	listed git.Listed
	err    error
}

// askRemote returns what a clone's own remote lists.
func (s *Source) askRemote(ctx context.Context) (git.Listed, error) {
	clone, _ := s.folderClone()
	url, fetched, err := readOwnRemote(ctx, clone)
	if err != nil {
		return git.Listed{}, err
	}
	isSame := s.listing != nil && s.listing.url == url && maps.Equal(s.listing.fetched, fetched)
	if !isSame || time.Since(s.listing.began) > listingLasts {
		next := &listing{url: url, fetched: fetched, began: time.Now(), done: make(chan struct{}), taken: answer{err: errStillAsking}}
		if isSame {
			next.taken = s.listing.taken
		}
		s.listing = next
		go next.ask(ctx, clone, s.Path)
	}
	var tooLate <-chan time.Time
	if s.isFollowed {
		tooLate = time.After(followerWaits - time.Since(s.listing.began))
	}
	select {
	case <-s.listing.done:
	case <-tooLate:
	}
	return s.listing.take()
}

func (l *listing) ask(ctx context.Context, clone git.Repo, dir string) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	l.answer.listed, l.answer.err = clone.AskRemote(ctx, dir, l.url, l.fetched)
}

func (l *listing) take() (git.Listed, error) {
	select {
	case <-l.done:
		l.taken = l.answer
	default:
	}
	return l.taken.listed, l.taken.err
}

// lacksAnswer reports that the source was last judged without its remote's word, which may yet come.
func (s *Source) lacksAnswer() bool { return s.listing != nil && s.listing.taken.err != nil }

// readOwnRemote returns its URL, or "", and the commits that may have come from there, by their whole names there or by their ids.
func readOwnRemote(ctx context.Context, clone git.Repo) (url string, fetched map[string]string, _ error) {
	urls, urlsErr := clone.Remotes(ctx)
	tracked, trackedErr := clone.Tracked(ctx)
	remote := remotes(urls).ownName()
	fetched = map[string]string{}
	for _, ref := range tracked {
		if branch, isOwn := strings.CutPrefix(ref.Name, remote+"/"); isOwn {
			fetched[api.BranchPrefix+branch] = ref.Commit
		}
	}
	last, _ := clone.LastFetched(ctx) // What can't be read proves nothing.
	for _, commit := range last[git.ByID] {
		fetched[commit] = commit
	}
	return urls[remote], fetched, errors.Join(urlsErr, trackedErr)
}
