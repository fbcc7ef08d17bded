package visibility

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// The repositories from firstSmall on have one file each. Repositories 3 and 4 have thousands.
const firstSmall, smallRepos, lastEpoch = 100, 6000, 5

// manyPrivateFiles are all born at epoch 1, and a fifth of them die later. Many texts are in several repositories.
func manyPrivateFiles() (files []file) {
	random := rand.New(rand.NewPCG(2, 2))
	add := func(repo uint32) {
		extension := []string{"go", "py"}[random.IntN(2)]
		f := file{repo: repo, path: fmt.Sprintf("dir%d/f%d.%s", random.IntN(9), len(files), extension), born: 1, died: never}
		f.text = fmt.Sprintln("text", random.IntN(8000))
		if random.IntN(5) == 0 {
			f.died = 2 + random.Uint64N(lastEpoch-1)
		}
		files = append(files, f)
	}
	for i := range uint32(smallRepos) {
		add(firstSmall + i)
		add(1)
		add(3 + i%2)
	}
	return files
}

func smallLists(first, step uint32) (lists []uint32) {
	for list := firstSmall + first; list < firstSmall+smallRepos; list += step {
		lists = append(lists, list)
	}
	return lists
}

func TestKeptMasksAreRightWhicheverEpochAndCallerCameBefore(t *testing.T) {
	files := manyPrivateFiles()
	parts := newParts(t, files)
	seg := parts.Contents[0].Segment
	goFiles, _ := locations.ExtensionLabel([]byte("a.go"))
	inDir, err := query.Parse("dir7/")
	require.NoError(t, err)
	pathPlan := segment.Compile(planner.For(inDir.Terms[0].Pattern), false).ForPaths()
	docs := make([]uint32, len(files))
	for i, f := range files {
		docs[i], _ = seg.Find(f.id())
	}
	callers := []Caller{
		readerOf(3, firstSmall), readerOf(3), readerOf(smallLists(0, 2)...), readerOf(append(smallLists(1, 2), 4)...),
		// These each lack a few lists of a group, or join several.
		readerOf(smallLists(20, 2)...), readerOf(append(smallLists(41, 2), 4, firstSmall)...), readerOf(append(smallLists(0, 1), 3, 4)...),
	}
	for _, epoch := range []uint64{3, 3, lastEpoch, 1, 2} {
		for _, caller := range callers {
			v := look(t, parts, at(epoch), caller)
			require.NotEmpty(t, v.kept)
			var wantPaths []string
			wantDocs, wantOwn, wantGo := roaring.New(), roaring.New(), roaring.New()
			for i, f := range files {
				if !f.isLiveAt(epoch) || !caller.Ranker.CanRead(wordOf(f.repo)) {
					continue
				}
				wantPaths = append(wantPaths, f.path)
				wantDocs.Add(docs[i])
				if f.repo > lastPublicRepo {
					wantOwn.Add(docs[i])
				}
				if strings.HasSuffix(f.path, ".go") {
					wantGo.Add(docs[i])
				}
			}
			visible := visibleLocations(v)
			require.Len(t, visible, len(wantPaths))
			byPath := pathsOf(parts.Stack[0], v.SeenWithPath(parts.Stack[0], pathPlan))
			for _, path := range wantPaths {
				_, isVisible := visible[path]
				require.True(t, isVisible && (byPath[path] || !strings.HasPrefix(path, "dir7/")), path)
				delete(byPath, path)
			}
			require.Empty(t, byPath, "hidden paths were found")

			labelled := v.LabelledDocs(0, [][]locations.Label{{goFiles}})[0]
			gotDocs, gotOwn, gotGo := roaring.New(), roaring.New(), roaring.New()
			for doc := range seg.Len() {
				if v.ContentMask(0).Has(doc) {
					gotDocs.Add(doc)
				}
				if slices.ContainsFunc(labelled, func(set segment.DocSet) bool { return seg.Holds(set, doc) }) {
					gotGo.Add(doc)
				}
			}
			extents, kept := v.AppendOwnDocs(nil, 0, segment.DocRange{End: seg.Len()})
			for _, extent := range extents {
				gotOwn.Add(extent.Doc())
			}
			for _, mask := range kept {
				for doc := mask.NextDoc(0); doc != segment.End; doc = mask.NextDoc(doc + 1) {
					gotOwn.Add(doc)
				}
			}
			require.True(t, wantDocs.Equals(gotDocs), "docs at %d", epoch)
			require.True(t, wantOwn.Equals(gotOwn), "own docs at %d", epoch)
			require.True(t, wantGo.Equals(gotGo), "labelled docs at %d", epoch)
		}
	}
}

func pathsOf(run *locations.Run, positions segment.Iterator) map[string]bool {
	paths := map[string]bool{}
	for position := positions.Seek(0); position != segment.End; position = positions.Seek(position + 1) {
		paths[string(run.At(position).Path())] = true
	}
	return paths
}

func TestOnlyTheFirstLookTakesWorkForEachPrivateFile(t *testing.T) {
	parts := newParts(t, manyPrivateFiles())
	work := func(caller Caller) uint64 { return look(t, parts, at(lastEpoch), caller).request.meter.Work().IndexNs }
	ofManyLists := work(readerOf(smallLists(0, 1)...))
	require.Less(t, work(readerOf(smallLists(0, 1)...)), ofManyLists/20)
	ofTeam := work(readerOf(3, firstSmall))
	work(readerOf(3, firstSmall+1)) // It finds what they have in common.
	require.Less(t, work(readerOf(3, firstSmall+2)), ofTeam/20, "colleagues share the part of a large list")
}

func TestNothingKeptShowsARepositoryThatIsWithheld(t *testing.T) {
	parts := newParts(t, manyPrivateFiles())
	parts.Table.Apply(&wire.Update{Epoch: lastEpoch, Access: []*wire.AccessChange{{Repo: 3, Word: uint32(wordOf(3))}}})
	require.NotEmpty(t, look(t, parts, at(lastEpoch), readerOf(3, 4)).kept)
	view := at(lastEpoch)
	view.Withheld = []uint32{3}
	for path, location := range visibleLocations(look(t, parts, view, readerOf(3, 4))) {
		require.NotEqualValues(t, 3, location.Repo(), path)
	}
}

func TestColleaguesShareWhatTheyHaveInCommon(t *testing.T) {
	parts := newParts(t, manyPrivateFiles())
	work := func(ownList uint32) uint64 {
		return look(t, parts, at(lastEpoch), readerOf(append(smallLists(10, 1), ownList)...)).request.meter.Work().IndexNs
	}
	first := work(firstSmall)
	work(firstSmall + 1) // It finds what they have in common.
	for colleague := range uint32(10) {
		require.Less(t, work(firstSmall+colleague), first/20)
	}
	kept, _ := keptGroups.Get(parts.Stack[0].Key())
	require.Len(t, kept, 1)
	require.EqualValues(t, smallLists(10, 1), kept[0].lists)
}

func TestAGroupServesNoCallerWhoLacksOneOfItsLists(t *testing.T) {
	parts := newParts(t, manyPrivateFiles())
	both := look(t, parts, at(lastEpoch), readerOf(3, 4, firstSmall))
	for _, lists := range [][]uint32{{3, 4}, {3}, {4, firstSmall}} {
		v := look(t, parts, at(lastEpoch), readerOf(lists...))
		for path, location := range visibleLocations(v) {
			require.True(t, location.Repo() <= lastPublicRepo || slices.Contains(lists, location.Repo()), path)
		}
		require.LessOrEqual(t, v.ContentMask(0).Len(), both.ContentMask(0).Len())
	}
}

func TestARunKeepsOnlyItsLastGroups(t *testing.T) {
	const size, step = 300, 20
	parts := newParts(t, manyPrivateFiles())
	for first := range uint32(3 * mostGroupsOfRun) {
		require.Len(t, look(t, parts, at(lastEpoch), readerOf(smallLists(first*step, 1+first%7)[:size]...)).kept, 1)
	}
	kept, _ := keptGroups.Get(parts.Stack[0].Key())
	require.Len(t, kept, mostGroupsOfRun)
}

func TestATeamGetsOneGroupThoughASmallerTeamsFitsItToo(t *testing.T) {
	parts := newParts(t, manyPrivateFiles())
	require.Len(t, look(t, parts, at(lastEpoch), readerOf(smallLists(0, 10)...)).kept, 1)
	require.Len(t, look(t, parts, at(lastEpoch), readerOf(smallLists(0, 1)...)).kept, 1)
	require.Len(t, look(t, parts, at(lastEpoch), readerOf(append(smallLists(0, 1), 3)...)).kept, 2)
}

func TestColleaguesWhoLookAtOnceEachSeeJustTheirOwn(t *testing.T) {
	const colleagues = 6
	files := manyPrivateFiles()[:6000]
	parts := newParts(t, files)
	var looking sync.WaitGroup
	for colleague := range uint32(colleagues) {
		looking.Go(func() {
			caller := readerOf(smallLists(colleague*30, 1)...)
			for step := range uint64(lastEpoch) {
				epoch := 1 + (step+uint64(colleague))%lastEpoch
				v, texts, live := look(t, parts, at(epoch), caller), map[string]bool{}, 0
				for _, f := range files {
					if f.isLiveAt(epoch) && caller.Ranker.CanRead(wordOf(f.repo)) {
						texts[f.text] = true
						live++
					}
				}
				assert.Equal(t, []int{live, len(texts)}, []int{v.RunMask(0).Estimate(), v.ContentMask(0).Len()})
			}
		})
	}
	looking.Wait()
}

func TestWorkTellsNothingOfHowManyMoreFilesAColleagueReads(t *testing.T) {
	workAfter := func(colleagues []uint32) uint64 {
		parts := newParts(t, manyPrivateFiles())
		if colleagues != nil {
			look(t, parts, at(lastEpoch), readerOf(colleagues...))
		}
		return look(t, parts, at(lastEpoch), readerOf(smallLists(200, 1)...)).request.meter.Work().IndexNs
	}
	alone := workAfter(nil)
	require.Equal(t, alone, workAfter(smallLists(199, 1)))
	require.Equal(t, alone, workAfter(smallLists(0, 1)))
}

func TestALookAfterAForcePushTakesNoMoreWorkThanAFirstOne(t *testing.T) {
	var files []file
	for i := range 5000 {
		files = append(files, file{repo: 3, path: fmt.Sprint("f", i), text: fmt.Sprintln("text", i), born: 1, died: 2})
	}
	work := func(parts Parts, epoch uint64) uint64 {
		v := look(t, parts, at(epoch), readerOf(3))
		require.Equal(t, epoch == 1, seesText(v, files[0]))
		return v.request.meter.Work().IndexNs
	}
	parts := newParts(t, files)
	work(parts, 1)
	require.LessOrEqual(t, work(parts, 2), work(newParts(t, files), 2))
}
