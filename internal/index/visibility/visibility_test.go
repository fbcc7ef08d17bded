package visibility

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// Repositories 1 and 2 are public. Each of the others has the reader list of its own id.
const lastPublicRepo, lastRepo = 2, 5

const never = math.MaxUint64

// A repository's id plus besideRepo is another with the same list.
const besideRepo = 1 << 20

func wordOf(repo uint32) access.Word {
	if repo <= lastPublicRepo {
		return access.Public(repo, 0)
	}
	return access.Private(repo % besideRepo)
}

// file is a location with its life.
type file struct {
	repo       uint32
	path, text string
	born, died uint64
}

func (f file) id() blob.ID {
	id, _ := blob.Hash([]byte(f.text))
	return id
}

func (f file) isLiveAt(epoch uint64) bool { return f.born <= epoch && epoch < f.died }

// newParts returns a shard with one segment, and a run for each epoch. It derives the masks run by run, as a shard does.
func newParts(t *testing.T, files []file) Parts {
	byEpoch, docs := map[uint64][]locations.Event{}, map[blob.ID]segment.Doc{}
	lastOfFiles := uint64(0)
	for _, f := range files {
		event := locations.Event{Blob: f.id(), Path: []byte(f.path), Repo: f.repo, Word: wordOf(f.repo), Epoch: f.born}
		byEpoch[f.born] = append(byEpoch[f.born], event)
		lastOfFiles = max(lastOfFiles, f.born)
		if f.died != never {
			event.Word, event.Epoch = 0, f.died
			byEpoch[f.died] = append(byEpoch[f.died], event)
			lastOfFiles = max(lastOfFiles, f.died)
		}
		docs[f.id()] = segment.Doc{Info: segment.Info{Key: segment.Key{ID: f.id()}, RawSize: uint32(len(f.text))}, Text: []byte(f.text)}
	}
	parts := Parts{Table: access.NewTable(), Outlines: new(Outlines), Masks: new(Masks)}
	for epoch := range lastOfFiles + 1 {
		if len(byEpoch[epoch]) > 0 {
			run, err := locations.Build(t.Context(), disk.InMemory, byEpoch[epoch])
			require.NoError(t, err)
			t.Cleanup(run.Release)
			parts.Stack = append(parts.Stack, run)
		}
	}
	var filed []segment.Doc
	for id, doc := range docs {
		doc.Tier = tiering.PartitionFor(parts.Stack.Find(id, nil).Tiers())
		filed = append(filed, doc)
	}
	slices.SortFunc(filed, func(a, b segment.Doc) int { return a.Compare(b.Key) })
	seg, err := segment.Build(t.Context(), filed)
	require.NoError(t, err)
	t.Cleanup(seg.Release)
	parts.Contents = []tiering.Content{{Segment: seg}}
	for i := range parts.Stack {
		parts.Masks = NewMasks(parts.Contents, parts.Stack[:i+1], 0, sched.NewPacer(t.Context()), parts.Masks)
	}
	return parts
}

func readerOf(lists ...uint32) Caller {
	reader := access.Reader{Lists: roaring.BitmapOf(lists...)}
	return Caller{Reader: reader, Ranker: reader}
}

func at(epoch uint64) *wire.View { return &wire.View{ContentEpoch: epoch, AccessEpoch: epoch} }

func look(t *testing.T, parts Parts, view *wire.View, caller Caller) *View {
	m := meter.New(t.Context(), meter.Options{Disk: new(disk.Meter)})
	request := new(Request)
	request.Start(view, caller, &m, &segment.Scratch{Spend: m.Spend})
	v := request.View(&parts)
	v.Look()
	require.NoError(t, m.Err())
	return &v
}

// visibleLocations returns those in the masks of all runs, by path.
func visibleLocations(v *View) map[string]locations.Ref {
	visible := map[string]locations.Ref{}
	for _, run := range v.parts.Stack {
		seen := v.Seen(run)
		for position := seen.Seek(0); position != segment.End; position = seen.Seek(position + 1) {
			visible[string(run.At(position).Path())] = run.At(position)
		}
	}
	return visible
}

func seesText(v *View, f file) bool {
	doc, ok := v.parts.Contents[0].Find(f.id())
	return ok && v.ContentMask(0).Has(doc)
}

func TestMasksHaveAllThatACallerCouldReadAndNothingHiddenOrDead(t *testing.T) {
	const epochs, texts = 6, 150
	random := rand.New(rand.NewPCG(1, 1))
	files := make([]file, 300)
	for i := range files {
		f := file{repo: 1 + random.Uint32N(lastRepo), path: fmt.Sprint("f", i), text: fmt.Sprintln("text", random.IntN(texts)), died: never}
		f.born = 1 + random.Uint64N(epochs)
		if died := f.born + 1 + random.Uint64N(epochs); died <= epochs {
			f.died = died
		}
		files[i] = f
	}
	parts := newParts(t, files)
	for _, caller := range []Caller{readerOf(), readerOf(3), readerOf(4, 5, 99)} {
		for epoch := uint64(1); epoch <= epochs; epoch++ {
			v := look(t, parts, at(epoch), caller)
			visible, mayBeSeen := visibleLocations(v), map[string]bool{}
			for _, f := range files {
				_, isVisible := visible[f.path]
				isReadable := caller.Ranker.CanRead(wordOf(f.repo))
				switch {
				case isReadable && f.isLiveAt(epoch):
					require.True(t, isVisible && seesText(v, f), "%+v at %d", f, epoch)
					mayBeSeen[f.text] = true
				case f.repo <= lastPublicRepo && f.born > epoch:
					mayBeSeen[f.text] = true
				default:
					require.False(t, isVisible, "%+v at %d", f, epoch)
				}
			}
			for _, f := range files {
				require.True(t, mayBeSeen[f.text] || !seesText(v, f), "the text of %+v at %d", f, epoch)
			}
		}
	}
}

func TestAnExclusionHidesARepositoryAndNoOtherCopyOfItsFiles(t *testing.T) {
	only, shared, copied := file{1, "only", "one\n", 1, never}, file{1, "shared", "two\n", 1, never}, file{2, "copy", "two\n", 1, never}
	parts := newParts(t, []file{only, shared, copied})
	view := at(1)
	view.Filed, view.Withheld = []*wire.FiledRepo{{Id: 1, Word: uint32(wordOf(1))}}, []uint32{1}

	v := look(t, parts, view, readerOf())
	visible := visibleLocations(v)
	require.Len(t, visible, 1)
	require.Contains(t, visible, copied.path)
	require.False(t, seesText(v, only))
	require.True(t, seesText(v, copied))
	require.False(t, v.MayGlance(), "an outline knows of no exclusion")
	require.Len(t, visibleLocations(look(t, parts, at(1), readerOf())), 3, "the shared masks are unchanged")
}

func TestALocationThatTheCallerHasLostStillRanksAndIsNotRead(t *testing.T) {
	parts := newParts(t, []file{{3, "lost", "one\n", 1, never}, {4, "kept", "two\n", 1, never}})
	parts.Table.Apply(&wire.Update{Epoch: 1, Access: []*wire.AccessChange{{Repo: 3, Word: uint32(wordOf(3))}, {Repo: 4, Word: uint32(wordOf(4))}}})
	parts.Table.Apply(&wire.Update{Epoch: 2})
	caller := Caller{Ranker: readerOf(3, 4).Ranker, Reader: readerOf(4).Reader}

	v := look(t, parts, &wire.View{ContentEpoch: 1, AccessEpoch: 2}, caller)
	visible := visibleLocations(v)
	require.True(t, v.CanRead(visible["kept"]))
	require.False(t, v.CanRead(visible["lost"]))
	require.True(t, v.RanksBy(visible["lost"]))
	require.True(t, v.IsLost(visible["lost"]))
}

func TestAGlanceAdmitsOnlyTextThatIsLiveAndReadable(t *testing.T) {
	parts := newParts(t, []file{{1, "a", "lighthouse\n", 1, never}, {1, "b", "windmill\n", 1, 2}, {3, "c", "quarry_stone\n", 1, never}})
	admits := func(caller Caller, epoch uint64, word string) bool {
		q, err := query.Parse(word)
		require.NoError(t, err)
		v := look(t, parts, at(epoch), caller)
		glance := v.request.NewGlance()
		require.True(t, glance.TurnTo(v.MakeOutline(), 0))
		require.NotNil(t, v.KeptOutline())
		return glance.AdmitsText(segment.Compile(planner.For(q.Terms[0].Pattern), false))
	}
	require.True(t, admits(readerOf(), 2, "lighthouse"))
	require.True(t, admits(readerOf(), 1, "windmill"))
	require.False(t, admits(readerOf(), 2, "windmill"))
	require.True(t, admits(readerOf(3), 2, "quarry_stone"))
	require.False(t, admits(readerOf(4), 2, "quarry_stone"))
}
