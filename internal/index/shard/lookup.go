package shard

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// Lookup returns the wanted blobs that have a location here that is live at the request's
// epoch, whoever may read it. A blob that is only staged has none. For a refill, any that is stored will do.
// If the request asks for texts, texts reads
// them. If not, the id of an oversized file is never found, since it has no content to reuse.
func (s *Shard) Lookup(ctx context.Context, req *wire.LookupRequest, texts *scan.TextReader) (found []*wire.Found, err error) {
	err = s.state.read(req.Epoch, func(snap snapshot) error {
		var spans locations.Spans
		var live []locations.Ref
		for _, want := range req.Wants {
			id, err := scan.WantedBlob(want)
			if err != nil {
				return err
			}
			spans = snap.stack.Find(id, spans)
			live = spans.Best(req.Epoch, locations.Everything{}, 1, live)
			index, doc, ok := snap.Find(id)
			servesRefill := ok && req.Anywhere
			if len(live) == 0 && !servesRefill {
				continue
			}
			if !ok {
				return scan.NoContent(id)
			}
			c := snap.contents[index]
			info := c.Info(doc)
			if isStandIn(info) && !req.Text {
				continue
			}
			one := &wire.Found{Blob: want.Blob, Binary: info.Flags&segment.Binary != 0, Lossy: info.Flags&segment.Lossy != 0}
			one.Oversized, one.Size = isStandIn(info), info.RawSize
			if req.Text {
				one.Text, one.More, err = texts.Piece(ctx, c.Segment, doc, want, cmp.Or(int(req.MaxBytes), math.MaxInt))
			}
			if err != nil {
				return err
			}
			found = append(found, one)
		}
		return nil
	})
	return found, err
}

// Digest sums up each repository in the request's range that has files here, in order of id.
func (s *Shard) Digest(req *wire.DigestRequest) (digests []*wire.RepoDigest, err error) {
	err = s.state.read(req.Epoch, func(snap snapshot) error {
		byRepo := map[uint32]*wire.RepoDigest{}
		inRange := func(r *locations.Run) locations.Postings { return r.Lists.Range(locations.ByRepo, req.First, req.Last) }
		for at := range snap.stack.LiveIn(req.Epoch, inRange) {
			if _, _, stored := snap.Find(at.Blob()); !stored {
				continue
			}
			d := byRepo[at.Repo()]
			if d == nil {
				d = &wire.RepoDigest{Shard: snap.Shard, Repo: at.Repo()}
				byRepo[at.Repo()] = d
			}
			d.Files++
			d.Sum += blob.LocationHash(at.Blob(), at.Path())
		}
		for _, repo := range slices.Sorted(maps.Keys(byRepo)) {
			digests = append(digests, byRepo[repo])
		}
		return nil
	})
	return digests, err
}
