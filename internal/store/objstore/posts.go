package objstore

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// Garage keeps a marker of each deleted object for a day, and for as long as one of its hosts is down. To
// fill a page of a listing, it reads on through markers, and past the prefix too, until it has found that
// many objects and one more. It fails if that takes too long. So a bucket holds posts: empty objects that
// no listing shows, and whose only use is to fill pages.
//
//   - One deleted object in a few thousand leaves a post in its place. So a small page never reads many markers.
//   - A fence of posts stands just behind the archive's names. So listing the archive reads no other markers.
//
// Posts are no data. A call that fails to write or remove one goes on, since a full store must still take deletes.
const (
	postSuffix = ".post"
	// deletesPerPost makes the smallest page read 8,000 markers on average. Garage reads 500,000 in the time that it has.
	deletesPerPost = 4096
	// fencePosts is more than a page of the archive, with some to spare for those that Garage erases when a second PUT is cut off.
	fencePosts = archivePage + 20
	// fencePrefix sorts just after the archive's, since "0" follows "." and "/".
	fencePrefix = Archive + "0."
	// deletesPerLook is how many objects a process deletes between looks at the fence. Their markers take a millisecond to read.
	deletesPerLook = 1024
	// postLife is far longer than markers last, unless a host is left down.
	postLife = 30 * 24 * time.Hour
	// parallelPosts raises a fence in about half a second on Garage.
	parallelPosts = 16
)

func isPost(name string) bool { return strings.HasSuffix(name, postSuffix) }

func fencePost(i int) string { return fmt.Sprintf("%s%03d%s", fencePrefix, i, postSuffix) }

// beforeDelete puts up the posts that one more marker calls for.
func (s *s3Store) beforeDelete(ctx context.Context, name string) {
	if s.deletes.Add(1)%deletesPerLook == 0 {
		s.raiseFence(ctx)
	}
	if xxhash.Sum64String(name)%deletesPerPost == 0 {
		_ = s.PutAs(ctx, name+postSuffix, nil)
	}
}

// raiseFence builds the fence, unless it stands. Its last post is put up last, and so stands for all.
func (s *s3Store) raiseFence(ctx context.Context) {
	last := fencePost(fencePosts - 1)
	// While a host is down, nothing is known to be absent.
	if _, err := s.Get(ctx, last, 0, -1); err == nil {
		return
	}
	group, building := errgroup.WithContext(ctx)
	group.SetLimit(parallelPosts)
	for i := range fencePosts - 1 {
		group.Go(func() error { return s.PutAs(building, fencePost(i), nil) })
	}
	if group.Wait() == nil {
		_ = s.PutAs(ctx, last, nil)
	}
}

// postsSeen is what a listing has found of the posts that deletes left. All its times are the store's own.
type postsSeen struct {
	written map[string]time.Time
	// newest is when the newest object of any kind was written.
	newest time.Time
}

func (p *postsSeen) note(name string, written time.Time) {
	if written.After(p.newest) {
		p.newest = written
	}
	if !isPost(name) || strings.HasPrefix(name, fencePrefix) {
		return
	}
	if p.written == nil {
		p.written = map[string]time.Time{}
	}
	p.written[name] = written
}

// outlived returns the posts whose markers are long gone.
func (p *postsSeen) outlived() (names []string) {
	for name, written := range p.written {
		if p.newest.Sub(written) > postLife {
			names = append(names, name)
		}
	}
	return names
}

// removePosts stops at the first failure. The next listing finds the rest again.
func (s *s3Store) removePosts(ctx context.Context, names []string) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelPosts)
	for _, name := range names {
		group.Go(func() error { return s.remove(ctx, name) })
	}
	_ = group.Wait()
}
