package searcher

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/wire"
)

// A sum's first round is a search's, and nearly always has every patch. Later ones bring more, once there is memory for that.
const (
	firstSumHits, firstSumBytes = 256, pieceBytes
	laterSumHits, laterSumBytes = exportHits, 8 * pieceBytes
)

// pastPage is a page of a search with rev:at.time. It begins, resumes, waits and hedges as any page does. But a file's patches
// lie on any shards, so it adds up all that match before it knows its first result. Its cursor has the last file's order.
type pastPage struct {
	*page
	sum *pastSum
}

// answerPast takes the place of gathering and delivering hits.
func (p *page) answerPast(req *api.SearchRequest, after []byte) (*api.SearchResponse, error) {
	past := pastPage{p, newPastSum()}
	if err := past.addUp(); err != nil {
		return nil, err
	}
	p.settle() // A client that reads slowly must not hold a place.
	files := past.sum.sorted()
	first, wasGiven := slices.BinarySearchFunc(files, string(after), func(file *pastFile, after string) int { return strings.Compare(file.order, after) })
	if wasGiven {
		first++
	}
	rest := files[first:]
	for ; p.given < min(len(rest), req.Limit) && p.size() < p.out.Capacity(); p.given++ {
		past.write(rest[p.given], req.MaxLines)
	}
	var last []byte
	if p.given < len(rest) {
		last = []byte(rest[p.given-1].order)
	}
	resp, err := p.answerUpTo(last, nil)
	if err != nil {
		return nil, err
	}
	given := p.adviseWith(p.ctx, advice.Facts{Empty: len(files) == 0})
	resp.Hint, resp.Suggestion = given.Hint, given.Suggestion
	return resp, nil
}

// addUp asks all shards for their patches in order of blob, a round at a time.
func (p pastPage) addUp() error {
	req := &wire.SearchRequest{
		Shards: p.shards, Unranked: true, CountOversized: true, Detail: allDetail, BudgetUs: uint64(cost.Allowance.Microseconds()),
		Limit: firstSumHits, Inline: firstSumHits, InlineBytes: firstSumBytes,
	}
	for len(p.shards) > 0 {
		found, missing, err := p.scan(p.driver, inHits, req)
		if err != nil {
			return err
		}
		round := joinScans(found)
		if !missing.IsEmpty() {
			p.lose(missing)
			return errSumLacksShard()
		}
		if hasOversized(round.Oversized) {
			return p.errSumLacksPatch(p.ctx)
		}
		if err := p.addHits(round.Hits); err != nil || len(round.Covered) == 0 {
			return err
		}
		if req, err = p.nextRound(slices.MaxFunc([][]byte{req.After, round.Covered}, bytes.Compare), cost.Charged(round.Work)); err != nil {
			return err
		}
	}
	return nil
}

// nextRound waits for its turn, and for the memory that the sum has come to need.
func (p pastPage) nextRound(after []byte, lastWork time.Duration) (*wire.SearchRequest, error) {
	left := p.mostForSum(p.timeout) - p.charged
	if left <= 0 || p.timeToWork() <= 0 {
		return nil, p.errUnfinishedSum(p.charged, p.timeout, narrowing)
	}
	need := p.needFor(max(cost.Allowance, lastWork))
	need.Memory = max(0, int64(p.sum.size)+2*laterSumBytes-p.memory)
	if err := p.reserve(need); err != nil {
		return nil, err
	}
	p.memory += need.Memory
	return &wire.SearchRequest{
		Shards: p.shards, After: after, Unranked: true, Detail: allDetail, Limit: laterSumHits, Inline: laterSumHits, InlineBytes: laterSumBytes,
		FurtherUs: uint64(left.Microseconds())/uint64(len(p.shards)) + 1, BudgetMs: budgetMS(p.timeToWork()),
	}, nil
}

func (p pastPage) addHits(hits []*wire.Hit) error {
	var files []*wire.File
	for _, hit := range hits {
		if hit.File != nil {
			files = append(files, hit.File)
		}
	}
	names, err := p.describe(p.ctx, files)
	for _, hit := range hits {
		if err != nil {
			break
		}
		err = p.addBlob(p.want(hit.Blob()), hit.File, names)
	}
	return err
}

// addBlob adds a patch at each of its locations. file has the first of those, unless it is nil.
func (p pastPage) addBlob(want *wire.Want, file *wire.File, names map[uint32]*wire.RepoName) (err error) {
	for {
		if file == nil {
			if file, err = p.fetchPiece(want); err != nil {
				return err
			}
			if names, err = p.describe(p.ctx, []*wire.File{file}); err != nil {
				return err
			}
		}
		for _, at := range file.Locations {
			if err := p.addPatch(at, names, file); err != nil {
				return err
			}
			want.AfterLocation = at
		}
		if !file.MoreLocations || len(file.Locations) == 0 {
			return nil
		}
		file = nil
	}
}

func (p pastPage) addPatch(at *wire.Location, names map[uint32]*wire.RepoName, piece *wire.File) (err error) {
	head := exportedAt(at, names, api.ExportFile{Lossy: piece.Lossy})
	p.sum.turnTo(at, names[at.Repo])
	p.sum.BeginFile(at.Repo, &head)
	for {
		if p.lines, err = wire.UnpackLines(piece.Lines, p.lines); err != nil {
			return err
		}
		for i := range p.lines {
			p.sum.AddLine(&p.lines[i])
		}
		p.charged += time.Duration(len(piece.Lines)) * writtenByteWork
		if err := p.sum.Flush(); err != nil || piece.Rest == nil {
			return err
		}
		if piece, err = p.fetchPiece(piece.Rest); err != nil {
			return err
		}
	}
}

func (p pastPage) fetchPiece(want *wire.Want) (*wire.File, error) {
	if time.Since(p.deadline) > leastRound {
		return nil, p.errUnfinishedSum(p.charged, p.timeout, narrowing)
	}
	// A hedge that has lost may still be sending its request when the caller changes want.
	req := &wire.FetchRequest{View: p.stepView(p.begin.View), Wants: []*wire.Want{proto.CloneOf(want)}, Detail: allDetail, MaxBytes: pieceBytes}
	resp, _, err := roundTrip(p.driver, inLines, []uint32{want.Shard}, p.Shards.Fetch, req)
	if err != nil || len(resp.Files) == 0 {
		return nil, cmp.Or(err, errSumLacksShard())
	}
	return resp.Files[0], nil
}

func (p pastPage) write(file *pastFile, maxLines int) {
	result, at, lines := api.Result{Language: file.language, Lossy: file.head.Lossy}, file.head.Location(), 0
	p.unsent.Add(file.repo.Id)
	p.inResult.Clear()
	p.inResult.Add(file.repo.Id)
	p.noteRepo(file.repo)
	p.out.BeginResult(&result)
	p.out.AddLocation(&at)
	for line := range file.each {
		if lines == maxLines {
			result.MoreLines, p.cutLines = true, true
			break
		}
		p.out.AddLine(line)
		lines++
	}
	p.out.EndResult(&result)
}

// mostForSum returns the work that the caller's share of the cores does in some time.
func (j *job) mostForSum(within time.Duration) time.Duration {
	return cost.Limit(j.Queue.Cores(), len(j.shards), within)
}

// errUnfinishedSum refuses an answer that must have every match, and that has run out of its time. No client
// repeats a query that is too broad, so it says so only if the work that was charged explains the time.
func (j *job) errUnfinishedSum(charged, timeout time.Duration, ifTooBroad string) error {
	const explainingShare = 4
	switch {
	case charged >= j.mostForSum(timeout)/explainingShare:
		return api.Errorf(api.CodeTooBroad, ifTooBroad, "too many patches may match to go through them all in time")
	case j.Queue.IsOverloaded():
		return admit.ErrOverloaded
	}
	return errLate
}
