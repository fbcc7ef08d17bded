package tree

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// togetherBytes is the most that ReadTogether keeps. It is ten times the trees of 500 usual repositories.
	togetherBytes = 32 << 20
	// requestBytes cost a store as much to read as one more request does.
	requestBytes = 256 << 10
)

// ReadTogether returns a Store of the same objects that asks no holder and no earlier cache, so it shows what is really stored.
// Of these runs, it has read the small ones that share an object with one request, making so many requests at once.
// A run that it has failed to read is read alone when it is needed, so damage costs only that one.
func (s *Store) ReadTogether(ctx context.Context, runs []*wire.Run, atOnce int) *Store {
	together := NewStore(s.objects, 2*togetherBytes) // It also holds their indexes.
	byObject := map[string][]*wire.Run{}
	var size uint64
	for _, run := range runs {
		if uint64(run.IndexLength) <= run.Length && run.Length <= wholeRead && size+run.Length <= togetherBytes {
			byObject[run.Object], size = append(byObject[run.Object], run), size+run.Length
		}
	}
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for _, sharing := range byObject {
		reads.Go(func() error {
			together.readSharing(ctx, sharing)
			return nil
		})
	}
	_ = reads.Wait()
	return together
}

// readSharing puts runs of one object into the cache, unless it is cheaper to read them apart.
func (s *Store) readSharing(ctx context.Context, runs []*wire.Run) {
	start, end := runs[0].Offset, uint64(0)
	for _, run := range runs {
		start, end = min(start, run.Offset), max(end, run.Offset+run.Length)
	}
	if len(runs) == 1 || end-start > uint64(min(len(runs)*requestBytes, togetherBytes)) {
		return
	}
	data, err := s.read(ctx, &wire.Run{Object: runs[0].Object, Offset: start}, 0, int(end-start))
	if err != nil {
		return
	}
	for _, run := range runs {
		own := bytes.Clone(data[run.Offset-start:][:run.Length])
		if index, err := parseIndex(run, own); err == nil {
			s.keep(run, theIndex, index)
		}
	}
}
