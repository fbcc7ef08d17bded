package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// Batches of lookups are intervalPerShard apart for each shard, up to longestLookupInterval. So a small cluster's hardly wait.
const (
	intervalPerShard      = 50 * time.Microsecond
	longestLookupInterval = 100 * time.Millisecond
)

// sharedLookups implements Blobs, and lets the lookups of concurrent pushes share their calls. It gives no text.
//
// Most files of an import are named and not sent, and in a wide cluster each is on another shard process. Alone,
// a push would make a call for every file. A lone lookup still leaves at once, and those that follow it closely leave together.
//
// A batch asks at the newest epoch of its members. A blob that is live then is as safe to name as one that is live at a member's own, since
// the horizon waits at that earlier one. A blob that isn't may have died in between, so the member asks again for those.
type sharedLookups struct {
	blobs Blobs

	mu sync.Mutex
	// open takes members until it leaves. next is the earliest time for the one after it.
	open *lookupGroup
	next time.Time
}

type lookupGroup struct {
	at  wire.Point
	ids map[blob.ID]struct{}
	// found and complete are set before done is closed.
	done     chan struct{}
	found    map[blob.ID]*wire.Found
	complete bool
}

func (s *sharedLookups) Lookup(ctx context.Context, at wire.Point, ids []blob.ID, _ bool) (map[blob.ID]*wire.Found, bool) {
	joined := s.join(at, ids)
	if joined == nil {
		return s.blobs.Lookup(ctx, at, ids, false)
	}
	select {
	case <-joined.done:
	case <-ctx.Done():
		return nil, false
	}
	found := make(map[blob.ID]*wire.Found, len(ids))
	var absent []blob.ID
	for _, id := range ids {
		if live, ok := joined.found[id]; ok {
			found[id] = live
		} else {
			absent = append(absent, id)
		}
	}
	if len(absent) == 0 || joined.at.Epoch == at.Epoch {
		return found, joined.complete
	}
	earlier, complete := s.blobs.Lookup(ctx, at, absent, false)
	maps.Copy(found, earlier)
	return found, complete
}

// join returns nil for a lookup that is to go alone.
func (s *sharedLookups) join(at wire.Point, ids []blob.ID) *lookupGroup {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		now := time.Now()
		wait := max(0, s.next.Sub(now))
		s.next = now.Add(wait + min(longestLookupInterval, time.Duration(at.Cluster.Serving().Len())*intervalPerShard))
		if wait == 0 {
			return nil
		}
		s.open = &lookupGroup{at: at, ids: map[blob.ID]struct{}{}, done: make(chan struct{})}
		time.AfterFunc(wait, s.send)
	}
	if len(s.open.ids)+len(ids) > lookupBatch || at.Cluster.History() != s.open.at.Cluster.History() {
		return nil
	}
	if at.Epoch > s.open.at.Epoch {
		s.open.at = at
	}
	for _, id := range ids {
		s.open.ids[id] = struct{}{}
	}
	return s.open
}

func (s *sharedLookups) send() {
	s.mu.Lock()
	leaving := s.open
	s.open = nil
	s.mu.Unlock()
	defer close(leaving.done)
	if len(leaving.ids) > 0 {
		// No member's context applies, since one that leaves must not fail the others. A lookup has its own timeout.
		leaving.found, leaving.complete = s.blobs.Lookup(context.Background(), leaving.at, slices.Collect(maps.Keys(leaving.ids)), false)
	}
}
