package bundle

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/wire"
)

// Recent keeps the bundles that a gateway wrote last, and serves them to
// feeders, because a small object store can't take a read from each of them.
// It is safe for concurrent use.
type Recent struct {
	wire.UnimplementedBundlesServer
	bundles *lru.Cache[string, []byte]
}

// NewRecent returns a Recent that holds at most limit bytes.
func NewRecent(limit int) *Recent {
	return &Recent{bundles: lru.New[string, []byte](limit)}
}

// Add keeps a bundle that has been stored. The caller must not change data afterwards.
func (r *Recent) Add(name string, data []byte) { r.bundles.Add(name, data, cap(data)) }

// Get makes Recent a Source. The caller must not change the result.
func (r *Recent) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	data, ok := r.bundles.Get(name)
	if !ok || offset < 0 || length < 0 || offset+length > int64(len(data)) {
		return nil, api.Errorf(api.CodeNotFound, "Read it from the object store.", "this gateway doesn't hold that part of %s", name)
	}
	return data[offset : offset+length : offset+length], nil
}

// ReadSlices implements wire.BundlesServer.
func (r *Recent) ReadSlices(ctx context.Context, req *wire.SlicesRequest) (*wire.SlicesResponse, error) {
	slices, err := ReadSlices(ctx, r, req.GetBundle(), req.GetFirst(), req.GetLast())
	return &wire.SlicesResponse{Slices: slices}, err
}
