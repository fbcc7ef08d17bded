package objstore_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/tier"
)

// markedS3 lists as Garage does. It keeps a marker of each deleted key, reads on until it has found
// one object more than a page, whatever the prefix, and fails if it has to read too many markers.
type markedS3 struct {
	*fakeS3
	mu sync.Mutex
	// live is false for a marker.
	live map[string]bool
	// read counts the markers that listings have read.
	read int
}

const mostMarkersInTime = 30_000

func newMarkedS3(t *testing.T, options ...s3mem.Option) *markedS3 {
	return markFirstHost(newFakeS3(t, 1, options...))
}

func markFirstHost(fake *fakeS3) *markedS3 {
	s := &markedS3{fakeS3: fake, live: map[string]bool{}}
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		if s.admit(r) {
			healthy(w, r)
		} else {
			refusing(http.StatusServiceUnavailable, "ServiceUnavailable")(w, r, healthy)
		}
	})))
	return s
}

func (s *markedS3) admit(r *http.Request) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	query := r.URL.Query()
	switch {
	case r.Method == http.MethodPut || r.Method == http.MethodDelete:
		s.live[path.Base(r.URL.Path)] = r.Method == http.MethodPut
	case query.Has("list-type"):
		wanted, _ := strconv.Atoi(query.Get("max-keys"))
		keys := slices.Sorted(maps.Keys(s.live))
		first, _ := slices.BinarySearch(keys, cmp.Or(query.Get("start-after"), query.Get("prefix")))
		found, markers := 0, 0
		for _, key := range keys[first:] {
			if found > wanted {
				break
			}
			if s.live[key] {
				found++
			} else {
				markers++
			}
		}
		s.read += markers
		return markers <= mostMarkersInTime
	}
	return true
}

// deadNames are always the same, so the same ones leave posts.
func deadNames(owner string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%s.dead.%d.aaaaaaaaaaaaaaaa", owner, i))
	}
	return names
}

func deleteAll(t *testing.T, store objstore.Store, names []string) {
	var deletes errgroup.Group
	deletes.SetLimit(8)
	for _, name := range names {
		deletes.Go(func() error { return store.Delete(t.Context(), name) })
	}
	require.NoError(t, deletes.Wait())
}

func listedBy(t *testing.T, list func(ctx context.Context, each func(string) error) error) (names []string) {
	require.NoError(t, list(t.Context(), func(name string) error {
		names = append(names, name)
		return nil
	}))
	return names
}

func TestListingTheArchiveReadsNoMarkerOfAnotherObject(t *testing.T) {
	t.Parallel()
	s := newMarkedS3(t)
	archived := archiveOnce(t, s.store, []byte("x"))
	deleteAll(t, s.store, deadNames("example", 2000))

	require.Equal(t, []string{archived}, listedBy(t, s.store.ListArchive))
	require.Zero(t, s.read)
}

func TestTheArchiveIsListedBehindMarkersThatAnEarlierReleaseLeft(t *testing.T) {
	t.Parallel()
	s := newMarkedS3(t)
	archived := archiveOnce(t, s.store, []byte("x"))
	for _, name := range deadNames("example", 2*mostMarkersInTime) {
		s.live[name] = false
	}
	require.Equal(t, []string{archived}, listedBy(t, s.store.ListArchive))
}

func TestTheArchiveIsListedBehindMarkersWhileAHostIsDown(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	s := markFirstHost(newFakeS3(t, 2))
	s.hosts[1].fault.Store(new(fault(func(http.ResponseWriter, *http.Request, http.HandlerFunc) { panic(http.ErrAbortHandler) })))
	archived := put(t, s.store, objstore.Archive, []byte("x"))
	for _, name := range deadNames("example", 2*mostMarkersInTime) {
		s.live[name] = false
	}
	require.Equal(t, []string{archived}, listedBy(t, s.store.ListArchive))
}

func TestEveryObjectIsListedAmongMoreMarkersThanTheStoreCanReadInTime(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("it makes many requests")
	}
	t.Parallel()
	s := newMarkedS3(t)
	archived := []string{objstore.NewName(objstore.Archive, "a", 1), objstore.NewName(objstore.Archive, "z", 1)}
	all := append(slices.Clone(archived), objstore.NewName("example", "a", 1), objstore.NewName("example", "z", 1))
	for _, name := range all {
		require.NoError(t, s.store.PutAs(t.Context(), name, []byte("x")))
	}
	deleteAll(t, s.store, deadNames(objstore.Archive, mostMarkersInTime*4/3))
	deleteAll(t, s.store, deadNames("example", mostMarkersInTime*4/3))

	require.Equal(t, archived, listedBy(t, s.store.ListArchive))
	require.Equal(t, all, listedBy(t, s.store.List))
}

func TestAPostGoesOnceTheStoresOwnClockHasLongPassedIt(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	clock := gofakes3.FixedTimeSource(time.Now().AddDate(-1, 0, 0))
	s := newMarkedS3(t, s3mem.WithTimeSource(clock))
	deleteAll(t, s.store, deadNames("example", 16000))
	postsOf := func(owner string) (posts int) {
		listedBy(t, s.store.List)
		for key, live := range s.live {
			if live && strings.HasPrefix(key, owner) && strings.HasSuffix(key, ".post") {
				posts++
			}
		}
		return posts
	}
	left, fence := postsOf("example"), postsOf(objstore.Archive)
	require.NotZero(t, left)
	require.NotZero(t, fence)

	clock.Advance(29 * 24 * time.Hour)
	put(t, s.store, "example", nil)
	require.Equal(t, left, postsOf("example"))

	clock.Advance(2 * 24 * time.Hour)
	put(t, s.store, "example", nil)
	require.Zero(t, postsOf("example"))
	require.Equal(t, fence, postsOf(objstore.Archive))
}

func TestAListingOutlastsTheEmptyPagesOfAVersionedBucket(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("it outlasts an attempt's time")
	}
	t.Parallel()
	const emptyPages, pageTime = 30, time.Second / 2
	s := newFakeS3(t, 1)
	archived := archiveOnce(t, s.store, []byte("x"))
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		query := r.URL.Query()
		passed, _ := strconv.Atoi(query.Get("continuation-token"))
		if passed == emptyPages {
			query.Del("continuation-token")
			r.URL.RawQuery = query.Encode()
			healthy(w, r)
			return
		}
		time.Sleep(pageTime)
		fmt.Fprintf(w, "<ListBucketResult><Name>bucket</Name><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", passed+1)
	})))
	require.Equal(t, []string{archived}, listedBy(t, s.store.ListArchive))
}
