package objstore_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/tier"
)

// misdirect makes some hosts serve one other bucket of the same name.
func misdirect(t *testing.T, hosts ...*fakeHost) {
	other := s3mem.New()
	require.NoError(t, other.CreateBucket("bucket"))
	serve := gofakes3.New(other).Server().ServeHTTP
	for _, host := range hosts {
		host.fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) { serve(w, r) })))
	}
}

// requireNoWriteGoesAstray lets a write fail only with the reason.
func (s *fakeS3) requireNoWriteGoesAstray(t *testing.T, writes int) {
	t.Helper()
	check := func(name string, err error) {
		if err != nil {
			require.ErrorContains(t, err, "don't all serve the same bucket")
			return
		}
		_, err = s.backend.HeadObject("bucket", name)
		require.NoError(t, err, "a write was answered, and isn't in the bucket")
	}
	for i := range writes {
		check(s.store.Put(t.Context(), "c", "test", 1, []byte("content")))
		name := fmt.Sprint("copied", i)
		check(name, s.store.PutAs(t.Context(), name, []byte("content")))
	}
}

func TestNoWriteGoesToAnEndpointThatServesAnotherBucket(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{2, 3, 6} {
		for _, when := range []string{"from the start", "later"} {
			t.Run(fmt.Sprintf("one of %d, %s", hosts, when), func(t *testing.T) {
				t.Parallel()
				s := newFakeS3(t, hosts)
				if when == "later" {
					put(t, s.store, "c", []byte("content"))
				}
				misdirect(t, s.hosts[0])
				s.requireNoWriteGoesAstray(t, 20)

				for _, host := range s.hosts {
					host.fault.Store(nil)
				}
				put(t, s.store, "c", []byte("content"))
			})
		}
	}
}

func TestTwoEndpointsThatServeAnotherBucketDoNotOutvoteTheThird(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 3)
	misdirect(t, s.hosts[:2]...)
	s.hosts[2].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		if r.Method == http.MethodPut {
			readFaults["failing"](w, r, healthy)
			return
		}
		healthy(w, r)
	})))
	// The third isn't waited for if it is late, or has just failed.
	require.Eventually(t, func() bool {
		_, _ = s.store.Get(t.Context(), "absent", 0, -1) // Every host answers this.
		_, err := s.store.Put(t.Context(), "c", "test", 1, []byte("content"))
		return err != nil && strings.Contains(err.Error(), "don't all serve the same bucket")
	}, time.Minute, time.Millisecond)
}

func TestAWrongEndpointTakesNoWriteWhileTheRightOneIsSlowOrHasGoneDown(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	s := newFakeS3(t, 2)
	misdirect(t, s.hosts[0])
	s.hosts[1].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		time.Sleep(300 * time.Millisecond)
		healthy(w, r)
	})))
	s.requireNoWriteGoesAstray(t, 1)

	s.hosts[1].fault.Store(new(readFaults["failing"]))
	_, err := s.store.Put(t.Context(), "c", "test", 1, []byte("content"))
	require.Error(t, err)
}

func TestHalfOfManyEndpointsThatTurnToAnotherBucketTakeNoWrite(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 8)
	put(t, s.store, "c", []byte("content"))
	misdirect(t, s.hosts[:4]...)
	s.requireNoWriteGoesAstray(t, 10)
}

func TestWrongEndpointsDoNotVouchForEachOtherWhileTheRightOnesAreSlow(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	s := newFakeS3(t, 4)
	misdirect(t, s.hosts[:2]...)
	for _, host := range s.hosts[2:] {
		host.fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
			time.Sleep(400 * time.Millisecond)
			healthy(w, r)
		})))
	}
	s.requireNoWriteGoesAstray(t, 2)
}

func TestWritesThatAreProvedLaterFailOnceASampleHasShownAnotherBucket(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 3)
	misdirect(t, s.hosts[0])
	write := func() error {
		_, err := s.store.Put(objstore.ProvedLater(t.Context()), "c", "test", 1, []byte("content"))
		return err
	}
	require.NoError(t, write(), "it doesn't wait for its sample")
	require.Eventually(t, func() bool { return write() != nil }, time.Minute, time.Millisecond)
	inquiry := objstore.Inquiry{
		Ask:     func(context.Context, objstore.Endpoint) error { return nil },
		IsFinal: func(error) bool { return false },
	}
	inquire := func() error {
		_, err := inquiry.Run(t.Context(), s.store)
		return err
	}
	require.Eventually(t, func() bool { return write() != nil && inquire() != nil }, time.Minute, time.Millisecond)

	s.hosts[0].fault.Store(nil)
	require.NoError(t, write())
	require.NoError(t, inquire())
}

func TestAListingOfEveryEndpointNamesEachObjectOnceThoughOneIsDown(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	for _, down := range []string{"failing", "silent"} {
		t.Run(down, func(t *testing.T) {
			t.Parallel()
			s := newFakeS3(t, 3)
			misdirect(t, s.hosts[0])
			s.hosts[2].fault.Store(new(readFaults[down]))
			open := func(endpoints ...string) objstore.Store {
				config := s.config
				config.Endpoints, config.ListEverywhere = endpoints, true
				store, err := objstore.OpenS3(config)
				require.NoError(t, err)
				return store
			}
			buckets := []objstore.Store{open(s.config.Endpoints[0]), open(s.config.Endpoints[1])}
			var stored, listed []string
			for i := range 250 { // Each has over a page.
				stored = append(stored, archiveOnce(t, buckets[i%2], []byte("content")))
			}
			require.NoError(t, open(s.config.Endpoints...).ListArchive(t.Context(), func(name string) error {
				listed = append(listed, name)
				return nil
			}))
			require.ElementsMatch(t, stored, listed)
		})
	}
}
