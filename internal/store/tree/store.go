package tree

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// Kind marks the names of trees' objects.
const Kind = "tree"

const (
	// wholeRead is the size up to which a run is read in one request and cached
	// whole: about 10,000 files. A request costs the store far more than these bytes.
	wholeRead = 256 << 10
	// readAhead is how much of a larger run a scan asks for at once.
	readAhead = 4 << 20
	// readTimeout gives a store that is down time to fail over. A push has no deadline of its own.
	readTimeout = 15 * time.Second
)

// Store reads and writes trees through one cache. It is safe for concurrent use.
type Store struct {
	objects objstore.Store
	cache   *lru.Cache[place, *cachedPart]
	// self and dial are set by Share.
	self string
	dial func(address string) wire.TreesClient
}

// place is where a run starts in its object, and which of its blocks is meant.
type place struct {
	object string
	offset uint64
	block  int
}

// theIndex is the place.block of a run's index.
const theIndex = -1

// cachedPart is a run's index, with the run's bytes if it is small, or else one block's bytes.
type cachedPart struct {
	blocks []block
	data   []byte
}

// NewStore returns a Store whose cache holds at most cacheBytes.
func NewStore(objects objstore.Store, cacheBytes int) *Store {
	return &Store{objects: objects, cache: lru.New[place, *cachedPart](cacheBytes)}
}

// Write stores runs, of one tree or of many, as one object, and returns their references. It is Put, and then Keep for each.
func (s *Store) Write(ctx context.Context, cluster string, begun uint64, runs []*Encoded) ([]*wire.Run, error) {
	data := make([][]byte, len(runs))
	for i, run := range runs {
		data[i] = run.data
	}
	refs, err := s.Put(ctx, cluster, begun, data)
	for i, place := range refs {
		refs[i] = s.Keep(runs[i], place)
	}
	return refs, err
}

// Put stores the bytes of runs as one object, and returns where each lies. begun is as for objstore.NewName.
func (s *Store) Put(ctx context.Context, cluster string, begun uint64, runs [][]byte) ([]*wire.Run, error) {
	data := slices.Clip(runs[0])
	for _, run := range runs[1:] {
		data = append(data, run...)
	}
	name, err := s.objects.Put(ctx, cluster, Kind, begun, data)
	if err != nil {
		return nil, err
	}
	places := make([]*wire.Run, len(runs))
	offset := uint64(0)
	for i, run := range runs {
		places[i] = &wire.Run{Object: name, Offset: offset, Length: uint64(len(run)), ObjectSize: uint64(len(data))}
		offset += places[i].Length
	}
	return places, nil
}

// Keep returns the reference to a run that any process has Put in some place. The run goes into the cache, since the next push will read it.
func (s *Store) Keep(run *Encoded, place *wire.Run) *wire.Run {
	ref := &wire.Run{
		Object: place.Object, Offset: place.Offset, Length: place.Length, ObjectSize: place.ObjectSize,
		IndexLength: uint32(run.indexLength), Entries: uint64(run.entries), Salt: uint32(run.salt),
	}
	index := &cachedPart{blocks: run.blocks}
	if len(run.data) <= wholeRead {
		index.data, ref.Holder = run.data, s.self
	}
	s.keep(ref, theIndex, index)
	return ref
}

func (s *Store) keep(ref *wire.Run, block int, p *cachedPart) {
	size := cap(p.data)
	for _, b := range p.blocks {
		size += blockRowBytes + len(b.last)
	}
	s.cache.Add(place{ref.Object, ref.Offset, block}, p, size)
}

// index returns a run's index, checked.
func (s *Store) index(ctx context.Context, ref *wire.Run) (*cachedPart, error) {
	if p, ok := s.cache.Get(place{ref.Object, ref.Offset, theIndex}); ok {
		return p, nil
	}
	if uint64(ref.IndexLength) > ref.Length || ref.Length > objstore.MaxObject {
		return nil, fmt.Errorf("%w: impossible lengths", frame.ErrDamaged)
	}
	// Whatever is wrong with a holder's answer, the store's is the one that counts.
	p, err := parseIndex(ref, s.askHolder(ctx, ref))
	if err != nil {
		from := 0
		if ref.Length > wholeRead {
			from = int(ref.Length) - int(ref.IndexLength)
		}
		data, err := s.read(ctx, ref, from, int(ref.Length))
		if err != nil {
			return nil, err
		}
		if p, err = parseIndex(ref, data); err != nil {
			return nil, err
		}
	}
	s.keep(ref, theIndex, p)
	return p, nil
}

// parseIndex takes a whole run, or only its index.
func parseIndex(ref *wire.Run, data []byte) (p *cachedPart, err error) {
	index := data[max(0, len(data)-int(ref.IndexLength)):]
	p = new(cachedPart)
	if p.blocks, err = decodeIndex(index, int(ref.Length)-int(ref.IndexLength), frame.Salt(ref.Salt)); err != nil || len(data) != int(ref.Length) {
		return p, err
	}
	// One bad read must not stay in the cache and fail every later push.
	for _, b := range p.blocks {
		if _, err := frame.Salt(ref.Salt).Unseal(data[b.start:b.end]); err != nil {
			return nil, err
		}
	}
	p.data = data
	return p, nil
}

// block returns the bytes of one block of a large run, checked.
func (s *Store) block(ctx context.Context, ref *wire.Run, i int, b block) ([]byte, error) {
	if p, ok := s.cache.Get(place{ref.Object, ref.Offset, i}); ok {
		return p.data, nil
	}
	data, err := s.read(ctx, ref, b.start, b.end)
	if err != nil {
		return nil, err
	}
	if _, err := frame.Salt(ref.Salt).Unseal(data); err != nil {
		return nil, err
	}
	s.keep(ref, i, &cachedPart{data: data})
	return data, nil
}

func (s *Store) read(ctx context.Context, ref *wire.Run, start, end int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	storeReads.Inc()
	data, err := objstore.Read(ctx, s.objects, ref.Object, int64(ref.Offset)+int64(start), int64(end-start))
	if err == nil && len(data) != end-start {
		return nil, fmt.Errorf("%w: it is cut off", frame.ErrDamaged)
	}
	return data, err
}
