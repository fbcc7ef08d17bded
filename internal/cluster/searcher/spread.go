package searcher

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// A spread blob is on many shards, each of which takes its own alias for a file. See sharding.Spread. Counts and
// exports go by location, and only add those up. A page gives the blob one result, as if one shard had all its locations:
// it ranks where its best alias does, and shows the best locations of all.

const (
	// A round asks for about shareRound locations in all, which fill a piece, and for at least leastShare of each alias.
	shareRound, leastShare = 4096, 2
	// heldLocations bounds those of the results that are joined at once, unless one result may have more.
	heldLocations = 4096
	// markBytes of its id stand for a spread blob in a cursor.
	markBytes = 8
)

// spreadHits keeps all but one alias of each spread blob out of a search's pages.
type spreadHits struct {
	spread sharding.Spread
	// shown marks the spread blobs of earlier pages. Their other aliases rank worse, and so are found again.
	shown []byte
	// found says that some hit has been of a spread blob.
	found bool
}

func newSpreadHits(begin *wire.BeginResponse, shown []byte) spreadHits {
	if begin.Cluster.Serving().Len() == 1 {
		return spreadHits{} // Each blob has one alias.
	}
	return spreadHits{spread: begin.Spread, shown: shown}
}

func (s *spreadHits) isSpread(hit *wire.Hit) bool {
	if !s.found {
		return false
	}
	_, isSpread := s.spread.Find(blob.ID(hit.Blob()))
	return isSpread
}

func (s *spreadHits) mayDropAliases() bool { return s.found || len(s.shown) > 0 }

func (s *spreadHits) wasShown(id blob.ID) bool {
	for mark := range slices.Chunk(s.shown, markBytes) {
		if bytes.Equal(mark, id[:markBytes]) {
			return true
		}
	}
	return false
}

// appendHits appends a scan's hits, with the id of each spread blob in place of its alias. That changes no order.
func (s *spreadHits) appendHits(all, scanned []*wire.Hit) []*wire.Hit {
	if len(s.spread) == 0 {
		return append(all, scanned...)
	}
	for _, hit := range scanned {
		id, isSpread := s.spread.Find(blob.ID(hit.Blob()))
		switch {
		case !isSpread:
			all = append(all, hit)
		case !s.wasShown(id):
			s.found = true
			all = append(all, &wire.Hit{Key: slices.Concat(hit.Key[:len(hit.Key)-len(id)], id[:])})
		}
	}
	return all
}

// keepBest takes hits that are in order, and drops each spread blob's after its first.
func (s *spreadHits) keepBest(hits []*wire.Hit) []*wire.Hit {
	if !s.found {
		return hits
	}
	met := map[blob.ID]bool{}
	return slices.DeleteFunc(hits, func(hit *wire.Hit) bool {
		id := blob.ID(hit.Blob())
		isRepeat := met[id]
		if s.isSpread(hit) {
			met[id] = true
		}
		return isRepeat
	})
}

// shownAfter returns shown for the page that follows these hits.
func (s *spreadHits) shownAfter(given []*wire.Hit) []byte {
	shown := slices.Clip(s.shown)
	for _, hit := range given {
		if s.isSpread(hit) {
			shown = append(shown, hit.Blob()[:markBytes]...)
		}
	}
	return shown
}

// joint gathers the best locations of one spread blob from its aliases.
type joint struct {
	hit    *wire.Hit
	shares []*share
	// best is in order, and has at most as many as a result may. more says that there are others.
	best  []sharedLocation
	more  bool
	lossy bool
}

// share is how much of one alias a joint has.
type share struct {
	shard uint32
	alias blob.ID
	// given counts its locations so far, of which last is the worst. ended says that it has no others, or is missing.
	given int
	last  *wire.Location
	ended bool
}

type sharedLocation struct {
	*wire.Location
	from *share
}

// compareLocations is the order in which a shard gives a file's.
func compareLocations(a, b *wire.Location) int {
	return cmp.Or(cmp.Compare(a.Rank, b.Rank), bytes.Compare(a.Path, b.Path), cmp.Compare(a.Attributes, b.Attributes), cmp.Compare(a.Repo, b.Repo))
}

// needs reports whether an alias may have further locations that are among the best so many.
func (j *joint) needs(s *share, limit int) bool {
	return !s.ended && (s.last == nil || len(j.best) < limit || compareLocations(s.last, j.best[limit-1].Location) < 0)
}

func (j *joint) take(s *share, piece *wire.File) {
	if piece.Rest != nil {
		return // There was no room for it in this round.
	}
	for _, location := range piece.Locations {
		j.best, s.last = append(j.best, sharedLocation{location, s}), location
	}
	s.given += len(piece.Locations)
	s.ended = !piece.MoreLocations || len(piece.Locations) == 0
	j.lossy = j.lossy || piece.Lossy
}

// cut puts best in order again, and returns the bytes that it then holds.
func (j *joint) cut(limit int) (size int) {
	slices.SortFunc(j.best, func(a, b sharedLocation) int { return compareLocations(a.Location, b.Location) })
	if len(j.best) > limit {
		j.best, j.more = slices.Delete(j.best, limit, len(j.best)), true
	}
	for _, at := range j.best {
		size += at.SizeVT()
	}
	return size
}

// file returns the result, or nil if it has no location. Each part's Rest asks for its lines.
func (j *joint) file() *wire.File {
	more := j.more || slices.ContainsFunc(j.shares, func(s *share) bool { return !s.ended })
	var parts []*wire.File
	byLines := map[string]*wire.File{}
	for _, at := range j.best {
		part := byLines[string(at.Reading.GetLines())]
		if part == nil {
			lines := &wire.Want{Shard: at.from.shard, Blob: at.from.alias[:], SkipLocations: true, Part: at.Reading.GetPart()}
			part = &wire.File{Blob: j.hit.Blob(), MoreLocations: more, Lossy: j.lossy, Rest: lines}
			parts, byLines[string(at.Reading.GetLines())] = append(parts, part), part
		}
		part.Locations = append(part.Locations, at.Location)
	}
	if len(parts) == 0 {
		return nil
	}
	parts[0].LaterParts = parts[1:]
	return parts[0]
}

// newJoints returns one for each of the first hits, for as many as fit a round.
func (p *page) newJoints(hits []*wire.Hit) (joints []*joint) {
	serving, shares := p.begin.Cluster.Serving(), 0
	for _, hit := range hits {
		j := &joint{hit: hit}
		for _, alias := range serving.Aliases(blob.ID(hit.Blob())) {
			shard := serving.ShardOf(alias)
			if _, isInScope := slices.BinarySearch(p.shards, shard); isInScope && !p.gaps.missing.Contains(shard) {
				j.shares = append(j.shares, &share{shard: shard, alias: alias})
			}
		}
		shares += len(j.shares)
		if len(joints) > 0 && (shares*leastShare > shareRound || (len(joints)+1)*int(p.detail.MaxLocations) > heldLocations) {
			break
		}
		joints = append(joints, j)
	}
	return joints
}

// fetchSpread gives some hits of spread blobs their files, the first at least, and returns those that have none left on any
// shard that answers. A hit whose shard goes missing at the last step gets no file yet.
func (p *page) fetchSpread(hits []*wire.Hit) (lost []*wire.Hit, inTime bool, err error) {
	joints := p.newJoints(hits)
	if inTime, err := p.gatherShares(joints); !inTime {
		return nil, false, err
	}
	var wants []*wire.Want
	files := make([]*wire.File, len(joints))
	for i, j := range joints {
		files[i] = j.file()
		if files[i] == nil {
			lost = append(lost, j.hit)
		} else {
			wants = append(wants, files[i].Rest)
		}
	}
	if len(wants) == 0 {
		return lost, true, nil
	}
	room, _ := p.room()
	resp, err := p.fetch(wants, room)
	if err != nil {
		return nil, false, err
	}
	lines := byBlob(resp.Files)
	for i, file := range files {
		if piece := lines[string(file.GetRest().GetBlob())]; piece != nil {
			file.Lines, file.MoreLines, file.Rest = piece.Lines, piece.MoreLines, piece.Rest
			joints[i].hit.File = file
		}
	}
	return lost, !resp.OutOfBudget, nil
}

// gatherShares asks the aliases for their locations, until each joint has the best. The usual few take one round.
func (p *page) gatherShares(joints []*joint) (inTime bool, err error) {
	limit := int(p.detail.MaxLocations)
	for {
		wants := nextShares(joints, limit)
		if len(wants) == 0 {
			return true, nil
		}
		resp, err := p.fetch(wants, pieceBytes)
		if err != nil || resp.OutOfBudget {
			return false, err
		}
		pieces, held := byBlob(resp.Files), 0
		for _, j := range joints {
			for _, s := range j.shares {
				if piece := pieces[string(s.alias[:])]; piece != nil {
					j.take(s, piece)
				}
				s.ended = s.ended || p.gaps.missing.Contains(s.shard)
			}
			held += j.cut(limit)
		}
		// Thousands of long paths are more than the piece that a page has reserved.
		if lacking := int64(held-largePage) - p.jointMemory; lacking > 0 {
			if err := p.reserve(admit.Need{Memory: lacking}); err != nil {
				return false, p.unlessBegun(err)
			}
			p.jointMemory += lacking
		}
	}
}

// unlessBegun drops a refusal that comes too late, since the answer has begun. The page then ends as if its time were up.
func (p *page) unlessBegun(refusal error) error {
	if p.out.Size() == 0 {
		return refusal
	}
	p.gaps.outOfBudget = true
	return p.ctx.Err()
}

func nextShares(joints []*joint, limit int) (wants []*wire.Want) {
	for _, j := range joints {
		for _, s := range j.shares {
			if j.needs(s, limit) {
				wants = append(wants, &wire.Want{Shard: s.shard, Blob: s.alias[:], LocationsGiven: uint32(s.given)})
			}
		}
	}
	for _, want := range wants {
		want.Share = uint32(max(leastShare, shareRound/len(wants)))
	}
	return wants
}

func byBlob(files []*wire.File) map[string]*wire.File {
	found := make(map[string]*wire.File, len(files))
	for _, file := range files {
		found[string(file.Blob)] = file
	}
	return found
}

// storedAs returns an id under which some shard has a blob. A result gives a spread blob's own id, which may have no location.
func (r *sourceReader) storedAs(id blob.ID) blob.ID {
	if spread, isSpread := r.at.Spread.Find(id); !isSpread || spread != id {
		return id
	}
	aliases := r.at.Cluster.Serving().Aliases(id)
	found, _ := r.Lookup(r.ctx, r.at, aliases, false)
	return aliases[max(0, slices.IndexFunc(aliases, func(alias blob.ID) bool { return found[alias] != nil }))]
}

// SpreadCopies counts the live aliases beyond each spread blob's first, and their bytes. A shard that is slow to answer counts for none.
func (s *Searcher) SpreadCopies(ctx context.Context, at wire.Point) (copies, size int64) {
	const patience = 500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var aliases []blob.ID
	for id := range slices.Chunk(at.Spread, len(blob.ID{})) {
		aliases = append(aliases, at.Cluster.Serving().Aliases(blob.ID(id))...)
	}
	if len(aliases) == at.Spread.Len() {
		return 0, 0
	}
	found, _ := s.Lookup(ctx, at, aliases, false)
	met := map[blob.ID]bool{}
	for alias, stored := range found {
		id := at.Spread.Blob(alias)
		if met[id] {
			copies++
			size += int64(stored.Size)
		}
		met[id] = true
	}
	return copies, size
}
