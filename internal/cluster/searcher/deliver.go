package searcher

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// pieceBytes is the most that one round trip brings of an answer or a text. A usual page is one piece.
	pieceBytes = 512 << 10
	// pageMemory holds two pieces, the one that is being written and the files that wait behind it, and the output's buffer.
	// Each may run over by a line with its context. A page needs all of it once it has over largePage.
	pageMemory, largePage = 4 * pieceBytes, pieceBytes / 2
	// pieceWork is about what a piece takes, at both ends.
	pieceWork = pieceBytes * cost.AnswerByte
	// pieceTimeout is the time for each piece once the answer has begun: the longest timeout, once for the queue and once for the shard.
	pieceTimeout = 2 * api.MaxTimeoutMS * time.Millisecond
	// leastPartBytes lets each result of a file have a location.
	leastPartBytes = 256
	// longestPage ends a page that is read very slowly, so that it gives up its memory and its snapshot.
	longestPage = 2 * time.Minute
)

// Output takes an answer as it is made, so that no process holds all of a large one.
// What it is given is valid only during the call.
type Output interface {
	// AddLine adds to the result or the exported file that has begun.
	AddLine(*api.Line)
	// Flush sends what it holds. It returns the first error of any write.
	Flush() error
}

// PageOutput takes a page's results. Each has its locations, then its lines.
type PageOutput interface {
	Output
	// CheckEachPiece takes a check that must pass before each write but the first. Its error counts as that write's.
	// afterEach follows every write.
	CheckEachPiece(check func() error, afterEach func())
	// BeginResult and EndResult take the fields that aren't lists.
	BeginResult(*api.Result)
	AddLocation(*api.Location)
	EndResult(*api.Result)
	// Size returns the bytes of answer so far.
	Size() int
	// Capacity returns the bytes at which a page is full, and ResultCapacity those at which one result is cut. Both are at most api.MaxPageBytes.
	Capacity() int
	ResultCapacity() int
}

// delivery is how far a page has been written.
type delivery struct {
	// unsent has the repositories of the results that the output may still hold, and inResult those of the last.
	unsent, inResult roaring.Bitmap
	out              PageOutput
	// given counts the hits that are done with, and results those of them that were shown.
	given, results         int
	cutLines, cutLocations bool
	// fetchBy is when a page that is still small stops fetching. It is zero until the first round of that.
	fetchBy time.Time
	// firstFetches counts the rounds of that before the first result.
	firstFetches int
	began        time.Time
	commits      map[string]string
	webURLs      map[string]api.WebURL
	// repoBytes is what commits and webURLs will take, at the least.
	repoBytes int
	lines     []api.Line // scratch space
	// memory is what the page has reserved, besides jointMemory for the locations of spread blobs.
	memory, jointMemory int64
}

// size is the bytes of the page so far, with those that its end must have about the repositories.
func (d *delivery) size() int { return d.out.Size() + d.repoBytes }

// deliver writes the page's hits in order, until there are limit of them or they fill the output.
// A shard that dies meanwhile takes its hits with it, and others are found in their place.
func (p *page) deliver() error {
	for p.given < min(len(p.hits), p.limit) && p.size() < p.out.Capacity() {
		if p.mustFetch() {
			if err := p.fetchHits(); err != nil {
				return err
			}
			continue
		}
		var files []*wire.File
		for _, hit := range p.hits[p.given:min(len(p.hits), p.limit)] {
			if hit.File == nil {
				break
			}
			files = append(files, hit.File)
		}
		names, err := p.name(files)
		if err != nil {
			return err
		}
		if p.out.Size() == 0 && p.lackingMemory() > 0 {
			if err := p.reserveWithMemory(admit.Need{Work: cost.Request}); err != nil {
				return err
			}
		}
		p.settle() // A client that reads slowly must not hold a place.
		for i, file := range files {
			if p.size() >= p.out.Capacity() {
				break
			}
			p.hits[p.given].File, files[i] = nil, nil
			p.given++
			if err := p.writeFile(file, names); err != nil {
				return err
			}
		}
	}
	return p.ctx.Err()
}

// lackingMemory returns what a page that has proved large needs, beyond what its request made likely.
func (p *page) lackingMemory() int64 {
	if p.out.Size()+p.heldBytes() <= largePage {
		return 0
	}
	return pageMemory - p.memory
}

// reserveWithMemory waits for the next step, and for any memory that is lacking.
func (p *page) reserveWithMemory(need admit.Need) error {
	need.Memory = p.lackingMemory()
	if err := p.reserve(need); err != nil {
		return err
	}
	p.memory += need.Memory
	return nil
}

// mustFetch reports whether a fetch comes before the next result is written. The first
// fetch never waits, so that a usual page is whole, and one call names all its repositories.
func (p *page) mustFetch() bool {
	if p.hits[p.given].File == nil {
		return true
	}
	return p.fetchBy.IsZero() && len(p.lacking()) > 0
}

// name is describe, timed as a stage of the page.
func (p *page) name(files []*wire.File) (map[uint32]*wire.RepoName, error) {
	defer p.stages.time(inNames)()
	return p.describe(p.ctx, files)
}

// heldBytes is the size of the files that wait to be written.
func (p *page) heldBytes() (bytes int) {
	for _, hit := range p.hits[p.given:] {
		bytes += hit.File.SizeVT()
	}
	return bytes
}

// room returns the bytes that the next fetch may bring, and for how many hits from the next one on.
func (p *page) room() (bytes, hits int) {
	// Each file's piece may run over by a line, with its context. So only a few are asked
	// for at once if that may be long, and some more once the page's files have proved small.
	const few, more = 8, 32
	bytes = pieceBytes - p.heldBytes()
	if bytes <= 0 {
		return pieceBytes, 1
	}
	likelyToFit := min(more, bytes*p.given/max(1, p.out.Size()))
	return bytes, max(few, likelyToFit, bytes/(match.MaxLine*(1+2*int(p.detail.Context))))
}

// lacking returns the hits without a file that there is room to fetch.
func (p *page) lacking() (hits []*wire.Hit) {
	_, atOnce := p.room()
	for _, hit := range p.hits[p.given:min(len(p.hits), p.limit, p.given+atOnce)] {
		if hit.File == nil {
			hits = append(hits, hit)
		}
	}
	return hits
}

// fetchHits gets a piece of each hit that is lacking one.
func (p *page) fetchHits() error {
	var whole, spread []*wire.Hit
	for _, hit := range p.lacking() {
		if p.isSpread(hit) {
			spread = append(spread, hit)
		} else {
			whole = append(whole, hit)
		}
	}
	inTime, err := p.fetchWhole(whole)
	var emptied []*wire.Hit
	if inTime && len(spread) > 0 {
		emptied, inTime, err = p.fetchSpread(spread)
	}
	if err != nil {
		return err
	}
	if !inTime {
		// There is no time for another fetch, so the page ends with the files that it has.
		p.hits = p.hits[:min(len(p.hits), p.limit)]
		p.dropUnwritten(func(hit *wire.Hit) bool { return hit.File == nil })
		return nil
	}
	lost := p.dropUnwritten(func(hit *wire.Hit) bool {
		if p.isSpread(hit) {
			return slices.Contains(emptied, hit)
		}
		return hit.File == nil && p.gaps.missing.Contains(p.want(hit.Blob()).Shard)
	})
	if lost == 0 {
		return nil
	}
	if p.gaps.outOfBudget && p.given > 0 {
		return nil // A scan that ran out of time could now find a hit that ranks before those already written.
	}
	return p.findHits()
}

// fetchWhole gets a piece of each of some hits whose locations are all on one shard.
func (p *page) fetchWhole(hits []*wire.Hit) (inTime bool, err error) {
	if len(hits) == 0 {
		return true, nil
	}
	wants := make([]*wire.Want, len(hits))
	for i, hit := range hits {
		wants[i] = p.want(hit.Blob())
	}
	room, _ := p.room()
	resp, err := p.fetch(wants, room)
	if err != nil {
		return false, err
	}
	files := byBlob(resp.Files)
	for _, hit := range hits {
		if file := files[string(hit.Blob())]; len(file.GetLocations()) > 0 {
			hit.File = file
		}
	}
	return !resp.OutOfBudget, nil
}

// dropUnwritten removes some of the hits that are yet to be written, and returns how many.
func (p *page) dropUnwritten(drop func(*wire.Hit) bool) int {
	unwritten := p.hits[p.given:]
	kept := slices.DeleteFunc(unwritten, drop)
	p.hits = p.hits[:p.given+len(kept)]
	return len(unwritten) - len(kept)
}

// fetch makes one round trip for lines and locations, and notes the gaps that it leaves.
func (p *page) fetch(wants []*wire.Want, room int) (*wire.FetchResponse, error) {
	inTime, err := p.prepareFetch()
	if err != nil || !inTime {
		p.gaps.outOfBudget = true
		return &wire.FetchResponse{OutOfBudget: true}, err
	}
	req := &wire.FetchRequest{View: p.stepView(p.begin.View), Wants: wants, Detail: p.detail, MaxBytes: uint32(room)}
	resp, missing, err := roundTrip(p.driver, inLines, wire.ShardsOf(wants), p.Shards.Fetch, req)
	switch {
	case errors.Is(err, admit.ErrOverloaded) && p.out.Size() > 0:
		resp.OutOfBudget = true // The answer has begun, so it is too late to refuse.
	case errors.Is(err, errLate) && (p.out.Size() > 0 || len(resp.Files) > 0 || p.heldBytes() > 0):
		resp.OutOfBudget = true
		p.loseShards(missing)
	case err != nil:
		return nil, err
	default:
		p.loseShards(roaring.Or(missing, shardsLackingFiles(wants, resp)))
	}
	p.gaps.outOfBudget = p.gaps.outOfBudget || resp.OutOfBudget
	return resp, nil
}

// prepareFetch reports whether a round of fetching may go ahead. Until the answer has begun, a fetch is part
// of the search. After that, each waits its turn in the queue. A small page must be whole by the timeout.
// One of over a piece sends what has been written, and each of its fetches gets a timeout of its own.
func (p *page) prepareFetch() (inTime bool, err error) {
	if p.fetchBy.IsZero() {
		p.fetchBy = time.Now().Add(max(p.timeToWork(), leastRound))
	}
	if p.out.Size() == 0 {
		p.firstFetches++
		return p.firstFetches <= lateRounds || time.Now().Before(p.fetchBy), nil
	}
	p.settle()
	left := time.Until(p.fetchBy)
	if p.out.Size() >= pieceBytes {
		if err := p.out.Flush(); err != nil {
			return false, err
		}
		left = pieceTimeout
	}
	if left <= 0 || time.Since(p.began) > longestPage {
		return false, nil
	}
	p.renew(left)
	admitted := p.reserveWithMemory(admit.Need{Work: pieceWork, Background: true}) == nil
	return admitted, p.ctx.Err()
}

// writeFile writes a result for each part of a file. It leaves out what would take the file past the output's capacity.
func (p *page) writeFile(file *wire.File, names map[uint32]*wire.RepoName) error {
	full := p.size() + p.out.ResultCapacity()
	for _, part := range file.Parts() {
		if err := p.writeResult(part, names, max(full, p.size()+leastPartBytes)); err != nil {
			return err
		}
	}
	return nil
}

// writeResult writes a part of a file from its first piece on, until the page's size reaches full.
func (p *page) writeResult(file *wire.File, names map[uint32]*wire.RepoName, full int) (err error) {
	if len(file.Locations) == 0 {
		return nil
	}
	result := api.Result{Blob: hex.EncodeToString(file.Blob), Language: file.Locations[0].Language, Lossy: file.Lossy}
	p.inResult.Clear()
	p.out.BeginResult(&result)
	for file != nil {
		result.MoreLocations = result.MoreLocations || file.MoreLocations
		result.MoreLines = result.MoreLines || file.MoreLines
		if err := p.writePiece(file, names, &result, full); err != nil {
			return err
		}
		rest := file.Rest
		if rest == nil {
			break
		}
		file = nil
		if p.size() < full {
			file, names, err = p.fetchRest(rest)
			if err != nil {
				return err
			}
		}
		if file == nil {
			result.MoreLocations = result.MoreLocations || !rest.SkipLocations
			result.MoreLines = true
		}
	}
	p.out.EndResult(&result)
	p.results++
	p.cutLines = p.cutLines || result.MoreLines
	p.cutLocations = p.cutLocations || result.MoreLocations
	return nil
}

// writePiece writes a piece of a file until the page's size reaches full, and marks in result what it leaves out.
func (p *page) writePiece(file *wire.File, names map[uint32]*wire.RepoName, result *api.Result, full int) (err error) {
	defer p.discountSince(time.Now())
	var at api.Location
	for _, location := range file.Locations {
		if p.size() >= full {
			result.MoreLocations = true
			break
		}
		at = locate(location, names)
		p.unsent.Add(location.Repo)
		p.inResult.Add(location.Repo)
		p.noteRepo(names[location.Repo])
		p.out.AddLocation(&at)
	}
	p.lines, err = wire.UnpackLines(file.Lines, p.lines)
	if err != nil {
		return err
	}
	for i := range p.lines {
		if p.size() >= full {
			result.MoreLines = true
			break
		}
		p.out.AddLine(&p.lines[i])
	}
	return nil
}

// discountSince leaves a time of writing out of the page's timeout, since a write waits for the client.
func (p *page) discountSince(began time.Time) {
	waited := time.Since(began)
	p.deadline = p.deadline.Add(waited)
	if !p.fetchBy.IsZero() {
		p.fetchBy = p.fetchBy.Add(waited)
	}
}

// fetchRest returns a file's next piece, or nil if its shard is missing or the time is up.
func (p *page) fetchRest(rest *wire.Want) (*wire.File, map[uint32]*wire.RepoName, error) {
	resp, err := p.fetch([]*wire.Want{rest}, pieceBytes)
	if err != nil || len(resp.Files) == 0 {
		return nil, nil, err
	}
	names, err := p.name(resp.Files[:1])
	p.settle()
	return resp.Files[0], names, err
}

// shardsLackingFiles returns the shards that left out a wanted file though they had the time. They count as missing.
func shardsLackingFiles(wants []*wire.Want, resp *wire.FetchResponse) *roaring.Bitmap {
	failed := roaring.New()
	if resp.OutOfBudget {
		return failed
	}
	got := byBlob(resp.Files)
	for _, want := range wants {
		if got[string(want.Blob)] == nil {
			failed.Add(want.Shard)
		}
	}
	return failed
}

// noteRepo keeps what the end of the page says about a repository in its results.
func (d *delivery) noteRepo(repo *wire.RepoName) {
	if _, noted := d.commits[repo.Name]; noted {
		return
	}
	const punctuation = len(`"":"",`)
	d.commits[repo.Name] = repo.Commit
	d.repoBytes += len(repo.Name) + len(repo.Commit) + punctuation
	if repo.WebUrl == "" {
		return
	}
	if d.webURLs == nil {
		d.webURLs = map[string]api.WebURL{}
	}
	d.webURLs[repo.Name] = api.WebURL(repo.WebUrl)
	d.repoBytes += len(repo.Name) + len(repo.WebUrl) + punctuation
}
