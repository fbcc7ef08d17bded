package objstore_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
)

func TestARequestGetsPastAZoneOfSilentHostsWithoutGivingAnyUp(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 4)
	_, err := s.backend.PutObject("bucket", "object", map[string]string{}, http.NoBody, 0, nil)
	require.NoError(t, err)
	var awaited, mostAwaited atomic.Int64
	for _, host := range s.hosts {
		host.fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
			defer awaited.Add(-1)
			if awaited.Add(1) <= 3 {
				silent(w, r, healthy)
				return
			}
			mostAwaited.Store(awaited.Load())
			healthy(w, r)
		})))
	}
	_, err = s.store.Stamp(t.Context(), "object")
	require.NoError(t, err)
	require.EqualValues(t, 4, mostAwaited.Load())
}

func TestAnInquiryKeepsToOneEndpointAndBeginsAnewIfThatFallsSilent(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 3)
	object := put(t, s.store, "c", []byte("content"))
	var answeredBy [3]atomic.Int64
	for i, host := range s.hosts {
		host.fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
			answeredBy[i].Add(1)
			healthy(w, r)
		})))
	}
	var begun atomic.Int64
	inquiry := objstore.Inquiry{IsFinal: func(error) bool { return false }, Ask: func(ctx context.Context, endpoint objstore.Endpoint) error {
		isFirst, own := begun.Add(1) == 1, slices.Index(s.config.Endpoints, endpoint.Name)
		for step := range int64(5) {
			if isFirst && step == 2 {
				s.hosts[own].fault.Store(new(fault(silent)))
			}
			if _, err := endpoint.Store.Stamp(ctx, object); err != nil {
				return err
			}
			assert.Greater(t, answeredBy[own].Load(), step)
		}
		return nil
	}}
	_, err := inquiry.Run(t.Context(), s.store)
	require.NoError(t, err)
	require.Greater(t, begun.Load(), int64(1))
}
