package ingest

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A push puts copiesPerAlias of a blob's locations on one shard before it turns to another. So a usual push touches no more shards for spreading.
	copiesPerAlias = 256
	// keptContentBytes bounds the content that a push keeps for copies that it only names. Any others stay on the shard that has their content.
	keptContentBytes = 1 << 20
)

// spreader chooses the aliases under which a push's files are stored. See sharding.Spread.
//
// A file keeps its alias for as long as it keeps its content, and the tree has that alias, so a removal finds it.
// A new location gets one by a hash of the push, and of how many copies it has added. That tells nothing of what others have stored.
type spreader struct {
	spread sharding.Spread
	layout sharding.Layout
	seed   string
	// A refill moves no file: see keepAliases. It names files by their aliases, since their content may be left only in a folder of that shard.
	refills bool
	blobs   map[blob.ID]*spreadBlob
	kept    int
}

// spreadBlob is what a push has done with one.
type spreadBlob struct {
	// alias takes the next copy.
	alias  blob.ID
	copies int
	// isGiven says that an earlier line had the content, and isKept that content still has it.
	isGiven, isKept bool
	content         []byte
}

func newSpreader(sender Sender, repo string, before *wire.GetRepoResponse) *spreader {
	return &spreader{
		spread: before.Spread, layout: before.Cluster.Slicing(), refills: sender.refills,
		seed: fmt.Sprint(repo, " ", before.Repo.GetAcknowledged().GetNumber()),
	}
}

// refuseAliases refuses files that name an alias, as it would any id that no content has. It is safe for concurrent use.
func (s *spreader) refuseAliases(files []file) error {
	for _, f := range files {
		if f.reference && !s.refills && s.spread.Blob(f.Blob) != f.Blob {
			return errMissingBlobs([]string{f.Blob.String()})
		}
	}
	return nil
}

// keepAliases gives the files that a refill sends with their content the aliases that they have in the tree. A client's push
// that was resolved before the refill may land after it, and goes on from that tree. It is safe for concurrent use.
func (p *push) keepAliases(ctx context.Context, files []file) error {
	if !p.sender.refills || !p.replaces {
		return nil
	}
	last := p.in.cfg.Trees.Open(p.last.GetTree())
	for i := range files {
		f := &files[i]
		if _, isSpread := p.spreader.spread.Find(f.Blob); !isSpread || f.reference {
			continue
		}
		stored, found, err := last.Get(ctx, f.Path)
		if err != nil {
			return err
		}
		if found {
			f.Blob = stored.Blob
		}
	}
	return nil
}

// place gives a file of a spread blob its alias, unless it has the old tree's. If an earlier line had its content, it is no longer a reference.
func (s *spreader) place(f *file) {
	id, isSpread := s.spread.Find(f.Blob)
	if !isSpread || f.onlyDate || s.refills {
		return
	}
	b := s.blobs[id]
	if b == nil {
		if s.blobs == nil {
			s.blobs = map[blob.ID]*spreadBlob{}
		}
		b = &spreadBlob{alias: s.choose(id, 0)}
		s.blobs[id] = b
	}
	if !f.reference {
		s.keep(b, f)
	}
	switch {
	case f.unchanged && f.reference && !b.isGiven && b.copies == 0:
		b.alias = f.Blob // A later line may name the blob on the strength of this one, before any shard can find it.
	case f.sameBlob:
	case f.reference && b.isGiven && !b.isKept:
		f.Blob = b.alias
	default:
		if b.copies%copiesPerAlias == 0 && b.copies > 0 {
			b.alias = s.choose(id, b.copies)
		}
		f.Blob = b.alias
		b.copies++
	}
	if !f.reference && !b.isKept {
		b.alias = f.Blob
	}
	if f.reference && b.isKept {
		f.content, f.reference = b.content, false
	}
	f.isGiven = f.reference && b.isGiven
}

func (s *spreader) choose(id blob.ID, copies int) blob.ID {
	return s.layout.ChooseAlias(id, uint8(xxhash.Sum64String(fmt.Sprint(s.seed, " ", copies))))
}

func (s *spreader) keep(b *spreadBlob, f *file) {
	if !b.isGiven && s.kept+len(f.content) <= keptContentBytes {
		s.kept += len(f.content)
		b.content, b.isKept = f.content, true
	}
	b.isGiven = true
}

// sources finds the shards from which spread blobs can be copied, and remembers them.
type sources struct {
	blobs Blobs
	at    wire.Point
	// live has an alias of each blob that was sought, or nil if it has none.
	live map[blob.ID]*blob.ID
}

func (in *Ingester) newSources(at wire.Point) *sources {
	return &sources{blobs: in.cfg.Blobs, at: at, live: map[blob.ID]*blob.ID{}}
}

// find returns a live alias of what is stored under an id, or nil if that isn't spread or has none.
func (s *sources) find(ctx context.Context, stored blob.ID) *blob.ID {
	id, isSpread := s.at.Spread.Find(stored)
	if alias, wasSought := s.live[id]; wasSought || !isSpread {
		return alias
	}
	s.live[id] = nil
	// The blob's own id has the locations that made it popular, so that is tried alone first.
	for _, aliases := range [][]blob.ID{{id}, s.at.Cluster.Serving().Aliases(id)} {
		found, _ := s.blobs.Lookup(ctx, s.at, aliases, false)
		if i := slices.IndexFunc(aliases, func(alias blob.ID) bool { return found[alias] != nil }); i >= 0 {
			s.live[id] = &aliases[i]
			break
		}
	}
	return s.live[id]
}

// copyContent gives a file that names a spread blob the content from another shard, if its own shard lacks that. Each alias needs it once.
func (r *references) copyContent(ctx context.Context, f *file) {
	if !r.toCopy[f.Blob] {
		return
	}
	delete(r.toCopy, f.Blob)
	source := *r.sources.find(ctx, f.Blob)
	found, _ := r.sources.blobs.Lookup(ctx, r.at, []blob.ID{source}, true)
	stored := found[source]
	if stored == nil {
		r.noteMissing(f.Blob)
		return
	}
	f.content, f.reference = stored.Text, false
	if id, err := blob.Hash(stored.Text); err != nil || id != r.at.Spread.Blob(source) {
		f.decoded = &wire.Decoded{RawSize: stored.Size, Binary: stored.Binary, Lossy: stored.Lossy}
	}
}
