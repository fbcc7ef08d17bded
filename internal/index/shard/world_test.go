package shard

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/wire"
)

// Contents that stand for something else in world.accept.
const (
	deleted   = "\x00deleted"
	oversized = "\x00oversized"
)

var (
	public = access.Public(1, 0)
	admin  = scan.Run{Reader: access.Reader{Admin: true}, Ranker: access.Reader{Admin: true}}
)

func member(lists ...uint32) scan.Run {
	who := access.Reader{Lists: roaring.BitmapOf(lists...)}
	return scan.Run{Reader: who, Ranker: who}
}

// world plays the log, the gateways and a node, for some shards and for the model.
type world struct {
	disk *disk.Disk
	model
	t      testing.TB
	table  *access.Table
	shards []*Shard
	clock  atomic.Int64
	checks uint

	log     []*wire.Update // by epoch, from 1
	horizon uint64
	pushes  []*testPush // by seq, from 1
	trees   map[uint32]map[string]*wire.Op
	raw     map[blob.ID][]byte
	// attributes gives those of each file that is pushed.
	attributes func() linguist.Attributes
	date       func() date.Date
}

type testPush struct {
	*wire.Push
	ops []*wire.Op
	// sent holds the blobs whose content comes with the push.
	sent map[blob.ID]bool
}

func newWorld(t testing.TB, shards int) *world { return newWorldOn(t, disk.Local(), shards) }

// smallCache returns the machine's disk with a small cache, through which every stored run is read. Large builds spill.
func smallCache() *disk.Disk {
	const pages = 32
	return &disk.Disk{FS: disk.Local().FS, Cache: disk.NewCache(pages * disk.PageSize), TableLimit: 1}
}

func newWorldOn(t testing.TB, on *disk.Disk, shards int) *world {
	w := &world{t: t, disk: on, table: access.NewTable(), trees: map[uint32]map[string]*wire.Op{}, raw: map[blob.ID][]byte{}}
	w.model = model{contents: map[blob.ID]text.Text{}, words: map[uint32][]wordSince{}, filings: map[uint32][]wordSince{}}
	w.attributes = func() linguist.Attributes { return 0 }
	w.date = func() date.Date { return date.Unknown }
	for range shards {
		w.shards = append(w.shards, w.open(t.TempDir()))
	}
	return w
}

func (w *world) open(dir string) *Shard {
	s, err := OpenAt(w.disk.Path(dir), w.table)
	require.NoError(w.t, err)
	s.clock.now = func() time.Time { return time.Unix(0, w.clock.Load()) }
	s.policy.changed = s.clock.now()
	w.t.Cleanup(func() { require.NoError(w.t, s.Close()) })
	return s
}

func (w *world) epoch() uint64 { return uint64(len(w.log)) }

// newPush makes the ops that change a repository's files to these contents.
func (w *world) newPush(repo uint32, files map[string]string) *testPush {
	p := &testPush{Push: &wire.Push{Seq: uint64(len(w.pushes) + 1), Repo: repo}, sent: map[blob.ID]bool{}}
	w.pushes = append(w.pushes, p)
	if w.trees[repo] == nil {
		w.trees[repo] = map[string]*wire.Op{}
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		raw, old := []byte(files[path]), w.trees[repo][path]
		id, _ := blob.Hash(raw)
		if files[path] == oversized {
			id, raw = blob.Oversized([]byte(path)), nil
		}
		attributes, dated := uint64(w.attributes()), uint32(w.date())
		if old != nil && blob.ID(old.Blob) == id && old.Attributes == attributes {
			if old.Date != dated {
				op := &wire.Op{Blob: old.Blob, Path: old.Path, Oversized: old.Oversized, Attributes: attributes, Date: dated}
				p.ops, w.trees[repo][path] = append(p.ops, op), op
			}
			continue
		}
		delete(w.trees[repo], path)
		if old != nil {
			p.ops = append(p.ops, &wire.Op{Blob: old.Blob, Path: old.Path, Oversized: old.Oversized, Attributes: old.Attributes, Remove: true})
		}
		if files[path] != deleted {
			op := &wire.Op{Blob: id[:], Path: []byte(path), Oversized: files[path] == oversized, Attributes: attributes, Date: dated}
			p.ops, w.trees[repo][path] = append(p.ops, op), op
			w.raw[id], w.contents[id], p.sent[id] = raw, text.Decode(raw), true
		}
	}
	return p
}

// slice returns some of a push's ops for one shard, with their content.
func (w *world) slice(p *testPush, ops []*wire.Op, shard int) (own []*wire.Op, blobs []*wire.Blob) {
	for _, op := range ops {
		if id := blob.ID(op.Blob); int(id.Shard(uint32(len(w.shards)))) == shard {
			own = append(own, op)
			if !op.Remove && p.sent[id] {
				blobs = append(blobs, &wire.Blob{Id: op.Blob, Content: w.raw[id]})
			}
		}
	}
	return own, blobs
}

func (w *world) stageOn(s *Shard, shard int, p *testPush, ops []*wire.Op) {
	own, blobs := w.slice(p, ops, shard)
	require.NoError(w.t, s.Staging.Stage(w.t.Context(), p.Push, own, blobs))
}

func (w *world) stage(p *testPush, ops []*wire.Op) {
	for i, s := range w.shards {
		w.stageOn(s, i, p, ops)
	}
}

// append logs an entry, and applies it to the table and the model.
func (w *world) append(u *wire.Update) {
	w.log = append(w.log, u)
	u.Epoch, u.SnapshotHorizon = w.epoch(), w.horizon
	for _, c := range u.Access {
		w.words[c.Repo] = append(w.words[c.Repo], wordSince{u.Epoch, access.Word(c.Word)})
		if !c.IsDeferred() {
			w.filings[c.Repo] = append(w.filings[c.Repo], wordSince{u.Epoch, access.Word(c.Word)})
		}
		if list := access.Word(c.Word).List(); list != 0 {
			u.Lists = append(u.Lists, &wire.ListOwner{List: list, Owner: ownerOfList(list)})
		}
	}
	for _, repo := range u.Cleared {
		for _, p := range w.places {
			if p.repo == repo {
				p.died = min(p.died, u.Epoch)
			}
		}
	}
	for _, seq := range u.Published {
		w.publish(w.pushes[seq-1].Repo, w.pushes[seq-1].ops, u.Epoch)
	}
	w.table.Apply(u)
}

func stepOf(u *wire.Update, shard int) Step {
	return Step{Position{"test", uint32(shard), u.Epoch, ^u.Epoch}, u.SnapshotHorizon, u.Accepted, u.Access, u.Cleared, u.Published}
}

// apply appends an entry and gives it to every shard.
func (w *world) apply(u *wire.Update) {
	w.append(u)
	for i, s := range w.shards {
		require.NoError(w.t, s.Apply(stepOf(u, i)))
	}
}

// catchUp replays the log on a replica, as a node does after Open.
func (w *world) catchUp(s *Shard, shard int) {
	for _, p := range s.Pending() {
		w.stageOn(s, shard, w.pushes[p.Seq-1], w.pushes[p.Seq-1].ops)
	}
	for _, u := range w.log[s.Position().Epoch:] {
		for _, p := range u.Accepted {
			w.stageOn(s, shard, w.pushes[p.Seq-1], w.pushes[p.Seq-1].ops)
		}
		require.NoError(w.t, s.Apply(stepOf(u, shard)))
	}
}

func (w *world) setWord(repo uint32, word access.Word) {
	w.apply(&wire.Update{Access: []*wire.AccessChange{{Repo: repo, Word: uint32(word)}}})
}

// push accepts, stages and publishes a change, in a public repository if that is new.
func (w *world) push(repo uint32, files map[string]string) {
	if w.words[repo] == nil {
		w.setWord(repo, public)
	}
	p := w.newPush(repo, files)
	w.stage(p, p.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
}

// expire moves the horizon to the present.
func (w *world) expire() {
	w.horizon = w.epoch()
	w.apply(&wire.Update{})
}

// settle lets time pass until a replica has no background work left.
func (w *world) settle(s *Shard) {
	for i := 0; ; i++ {
		require.Less(w.t, i, 100, "Maintain never ends")
		w.clock.Add(int64(maxSegmentSweep))
		worked, err := s.Maintain(w.t.Context())
		require.NoError(w.t, err)
		if !worked {
			return
		}
	}
}

// maintainNow does the background work that is due with no more time passing.
func maintainNow(ctx context.Context, s *Shard) (err error) {
	for worked := true; worked && err == nil; {
		worked, err = s.Maintain(ctx)
	}
	return err
}

// checkpoint saves a replica and copies the saved files to a new folder.
func (w *world) checkpoint(s *Shard) string {
	saved, err := s.Folder.Save(w.t.Context())
	require.NoError(w.t, err)
	defer saved.Release()
	dir := w.t.TempDir()
	for _, name := range saved.Files {
		data, err := os.ReadFile(filepath.Join(s.Folder.dir.Name, name))
		require.NoError(w.t, err)
		require.NoError(w.t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return dir
}

// view resolves repo:o/N and org:N to the id N.
func view(source string, content, accessEpoch uint64) *wire.View {
	v := &wire.View{Query: source, ContentEpoch: content, AccessEpoch: accessEpoch, Format: release.Format}
	if content != accessEpoch {
		v.Ranker = new(wire.Caller)
	}
	q, err := query.Parse(source)
	if err != nil {
		panic(err)
	}
	for _, term := range q.Terms {
		id, _ := strconv.Atoi(strings.TrimPrefix(term.Name, "o/"))
		v.Names = append(v.Names, uint32(id))
		if term.Kind == query.Group {
			v.Groups = append(v.Groups, membersOf(&term))
		}
	}
	if q.HasRefs() {
		v.Refs = refScopeOf(q, v.Names)
	}
	return v
}

func (w *world) now(source string) *wire.View { return view(source, w.epoch(), w.epoch()) }

func (w *world) search(req *wire.SearchRequest, run scan.Run) *wire.SearchResponse {
	resp, err := scan.Search(w.t.Context(), w.shards, req, run)
	require.NoError(w.t, err)
	require.Len(w.t, resp.Answered, len(w.shards))
	return resp
}

// find returns "repo:path" for each location that a query finds now, in rank order.
func (w *world) find(source string, run scan.Run) (found []string) {
	req := &wire.SearchRequest{View: w.now(source), Inline: 1000, Detail: &wire.Detail{MaxLocations: 1000}}
	for _, hit := range w.search(req, run).Hits {
		found = append(found, names(hit.File.Locations)...)
	}
	return found
}

func names(found []*wire.Location) (all []string) {
	for _, at := range found {
		all = append(all, strconv.Itoa(int(at.Repo))+":"+string(at.Path))
	}
	return all
}

// check pages through a request, and compares all that comes with the model.
func (w *world) check(req *wire.SearchRequest, run scan.Run) {
	t, q := w.t, w.ask(req.View)
	w.checks++
	run.ByStretches = bits.OnesCount(w.checks)%2 == 0 // This has no period that a test's loop could share.
	want := slices.DeleteFunc(q.hits(run, req.Unranked), func(h modelHit) bool {
		return bytes.Compare(h.key, req.After) <= 0 || len(req.Until) > 0 && bytes.Compare(h.key, req.Until) > 0
	})
	req.CountOversized = true
	for got := 0; ; {
		resp := w.search(req, run)
		var count uint32
		for _, n := range resp.Oversized {
			count += n
		}
		require.Equal(t, q.oversized(run), count, "oversized files of %v", req)
		if len(req.After) == 0 && len(req.Until) == 0 && len(resp.Hits) == 0 {
			require.Equal(t, q.obstacles(run), query.Obstacles(resp.Obstacles), "obstacles of %v", req)
		} else {
			require.Zero(t, resp.Obstacles, "obstacles of %v", req)
		}
		for i, hit := range resp.Hits {
			require.Less(t, got, len(want), "an extra hit %x for %v", hit.Key, req)
			require.Equal(t, want[got].key, hit.Key, "hit %d of %v", got, req)
			require.Equal(t, i < int(req.Inline), hit.File != nil)
			switch {
			case !req.Detail.Unranked:
				checkParts(w, req, run, q, hit, want[got])
			case q.linesMayDiffer():
				w.checkLinesOfEachLocation(req, run, q, hit, want[got])
			default:
				w.checkFile(req, run, hit, want[got])
			}
			got++
		}
		if len(resp.Covered) == 0 {
			require.False(t, resp.OutOfBudget)
			require.Len(t, want, got, "hits are missing for %v", req)
			return
		}
		require.True(t, resp.OutOfBudget || len(resp.Hits) == int(req.Limit))
		require.GreaterOrEqual(t, resp.Covered, req.After[:min(len(req.After), 1)])
		if bytes.Compare(resp.Covered, req.After) <= 0 {
			req.BudgetUs *= 2 // One file needs more.
		}
		req.After = resp.Covered
	}
}

func (w *world) want(hit *wire.Hit) *wire.Want {
	return &wire.Want{Blob: hit.Blob(), Shard: blob.ID(hit.Blob()).Shard(uint32(len(w.shards)))}
}

func (w *world) fetch(req *wire.FetchRequest, want *wire.Want, run scan.Run) *wire.File {
	req.Wants = []*wire.Want{want}
	resp, err := scan.Fetch(w.t.Context(), w.shards, req, run)
	require.NoError(w.t, err)
	require.Len(w.t, resp.Files, 1)
	return resp.Files[0]
}

// checkLinesOfEachLocation reads a file as an export does, in small pieces. With symbol:, each location may have other lines.
func (w *world) checkLinesOfEachLocation(req *wire.SearchRequest, run scan.Run, q *modelQuery, hit *wire.Hit, want modelHit) {
	ask := w.want(hit)
	for places := want.places; len(places) > 0; {
		detail := &wire.Detail{MaxLines: 1 << 30, MaxLocations: max(1, req.Detail.MaxLocations), Unranked: true}
		fetch := &wire.FetchRequest{View: req.View, Detail: detail, MaxBytes: uint32(200 + len(places)%2*10_000)}
		file := w.fetch(fetch, ask, run)
		lines := unpack(w.t, file)
		for piece := file; piece.Rest != nil; {
			piece = w.fetch(fetch, piece.Rest, run)
			lines = append(lines, unpack(w.t, piece)...)
		}
		require.NotEmpty(w.t, file.Locations, req)
		require.Equal(w.t, len(file.Locations) < len(places), file.MoreLocations, req)
		for _, at := range file.Locations {
			require.Equal(w.t, []any{places[0].repo, places[0].path}, []any{at.Repo, string(at.Path)}, req)
			var own modelHit
			q.addLines(&own, places[0], true)
			require.Len(w.t, lines, len(own.lines), "lines at %v of %v", at, req)
			for i, line := range lines {
				require.EqualValues(w.t, own.lines[i], line.Number, "a line at %v of %v", at, req)
				require.Equal(w.t, slices.Contains(own.defining, own.lines[i]), line.Definition, "a line at %v of %v", at, req)
			}
			places, ask.AfterLocation = places[1:], at
		}
	}
}

func (w *world) checkFile(req *wire.SearchRequest, run scan.Run, hit *wire.Hit, want modelHit) {
	t, detail, ask := w.t, req.Detail, w.want(hit)
	lines := strings.Split(strings.TrimSuffix(string(w.contents[blob.ID(ask.Blob)].Bytes), "\n"), "\n")
	for file := hit.File; ; file = nil {
		if file == nil {
			file = w.fetch(&wire.FetchRequest{View: req.View, Detail: detail}, ask, run)
		}
		require.Equal(t, w.contents[blob.ID(ask.Blob)].Lossy, file.Lossy)
		require.Equal(t, want.isCut || len(want.places) > int(detail.MaxLocations), file.MoreLocations, req)
		require.Equal(t, len(want.lines) > int(detail.MaxLines), file.MoreLines, req)
		require.Len(t, file.Locations, min(len(want.places), int(detail.MaxLocations)), req)
		got := unpack(t, file)
		require.Len(t, got, min(len(want.lines), int(detail.MaxLines)), req)
		for i, at := range file.Locations {
			p := want.places[i]
			if at.Repo != p.repo || string(at.Path) != p.path || at.Language != p.class.Language || at.Date != uint32(p.date) {
				require.Failf(t, "wrong location", "%d is %v, not %v, for %v", i, at, p, req)
			}
			ask.AfterLocation = at
		}
		shown := want.shown(int(detail.MaxLines))
		for i, line := range got {
			number := shown[i]
			require.EqualValues(t, number, line.Number, req)
			require.Equal(t, slices.Contains(want.defining, number), line.Definition, "line %d of %v", number, req)
			around := lines[max(0, line.Number-1-int(detail.Context)):min(len(lines), line.Number+int(detail.Context))]
			require.Equal(t, strings.Join(around, "\n"), strings.Join(slices.Concat(line.Before, []string{line.Text}, line.After), "\n"))
			ask.AfterLine = uint32(line.Number)
		}
		if !detail.Unranked || !cmp.Or(file.MoreLines, file.MoreLocations) {
			return
		}
		want.places, want.lines = want.places[len(file.Locations):], want.lines[len(got):]
	}
}

func unpack(t testing.TB, file *wire.File) []api.Line {
	lines, err := wire.UnpackLines(file.Lines, nil)
	require.NoError(t, err)
	return lines
}
