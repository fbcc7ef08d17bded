package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// tinyWorld has a few public files, and a few that member(1) reads.
func tinyWorld(t *testing.T) *world {
	w, random := newWorld(t, 1), rand.New(rand.NewPCG(1, 1))
	w.setWord(2, access.Private(1))
	w.push(2, babbledFiles(random, 5))
	w.push(1, babbledFiles(random, 80))
	return w
}

// isRuledOut reports whether a search leaves the shard unvisited. It asks twice, since the first may make the outline.
func (w *world) isRuledOut(view *wire.View, run scan.Run) bool {
	w.check(all(view), run)
	return cost.Total(w.search(all(view), run).Work) < cost.Seek
}

func TestATinyShardIsRuledOutByJustWhatTheCallerReadsAtTheEpoch(t *testing.T) {
	t.Parallel()
	const sameLowBits = 1 + 1024
	for _, source := range []string{"zyzzyva", "content:zyzzyva", "quixotic", "path:quixotic", "/zyzzyva|wwwxxx/ lang:go", "common zyzzyva"} {
		w := tinyWorld(t)
		before := w.epoch()
		w.push(2, map[string]string{"quixotic.go": "zyzzyva\n"})
		private := w.epoch()
		w.setWord(2, public)
		opened := w.epoch()
		w.push(2, map[string]string{"quixotic.go": deleted})
		for _, layout := range []string{"as pushed", "merged"} {
			for _, epoch := range []uint64{w.epoch(), opened, before, private, w.epoch()} {
				at := view(source, epoch, epoch)
				require.Equal(t, epoch != opened, w.isRuledOut(at, scan.Run{}), "%s: %v", layout, at)
				require.Equal(t, epoch != opened, w.isRuledOut(at, member(sameLowBits)), "%s: %v", layout, at)
				require.Equal(t, epoch != opened && epoch != private, w.isRuledOut(at, member(1)), "%s: %v", layout, at)
			}
			w.settle(w.shards[0])
		}
	}
}

// On a busy process, the searches under way began at many epochs.
func TestSearchesAtSeveralEpochsShareATinyShardsOutlines(t *testing.T) {
	t.Parallel()
	w := tinyWorld(t)
	var views []*wire.View
	for i := range 5 {
		w.push(1, map[string]string{"a.go": fmt.Sprintln("version", i)})
		views = append(views, w.now("zyzzyva"))
	}
	work := func(at *wire.View) time.Duration { return cost.Total(w.search(all(at), scan.Run{}).Work) }
	work(view("zyzzyva", views[0].ContentEpoch-1, w.epoch())) // This signs the paths, which is done only once.
	var first []time.Duration
	for _, at := range views {
		first = append(first, work(at))
	}
	for i, at := range views {
		require.Less(t, work(at), first[i], "at epoch %d", at.ContentEpoch)
	}
}

func TestACallerWithThousandsOfListsFindsTheirFilesInATinyShard(t *testing.T) {
	t.Parallel()
	w, lists := tinyWorld(t), make([]uint32, 3000)
	w.push(2, map[string]string{"a.go": "zyzzyva\n"})
	for i := range lists {
		lists[i] = uint32(1 + i)
	}
	require.Equal(t, []string{"2:a.go"}, w.find("zyzzyva", member(lists...)))
	require.True(t, w.isRuledOut(w.now("zyzzyva"), member(lists[1:]...)))
}

// One binary file is too few of the scope to blame, but only if the shards that were ruled out are counted.
func TestACensusCountsTheShardsThatWereRuledOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8)
	w.push(1, babbledFiles(rand.New(rand.NewPCG(1, 1)), 40))
	w.push(1, map[string]string{"a.go": "a\x00binary"})
	req := all(w.now("zyzzyva path:*.go"))
	w.check(req, scan.Run{})
	require.Zero(t, w.search(req, scan.Run{}).Obstacles)
}

func TestWorkTellsNothingOfWhatATinyShardHides(t *testing.T) {
	t.Parallel()
	push := func(w *world, s secret, word access.Word) {
		w.setWord(s.repo, word)
		w.push(s.repo, s.files())
	}
	// Each returns the epoch to search at.
	for name, hide := range map[string]func(w *world, s secret) uint64{
		"private": func(w *world, s secret) uint64 {
			push(w, s, access.Private(s.list))
			return w.epoch()
		},
		"made private": func(w *world, s secret) uint64 {
			push(w, s, access.Public(ownerOfList(s.list), 0))
			w.setWord(s.repo, access.Private(s.list))
			return w.epoch()
		},
		"removed from the member's repository": func(w *world, s secret) uint64 {
			push(w, s, access.Private(1))
			w.removeAll(s)
			return w.epoch()
		},
		"pushed after the snapshot": func(w *world, s secret) uint64 {
			before := w.epoch()
			push(w, s, access.Private(1))
			return before
		},
	} {
		for _, merged := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", merged=", merged), func(t *testing.T) {
				t.Parallel()
				var epoch uint64
				with := func(s secret) *world {
					w := tinyWorld(t)
					epoch = hide(w, s)
					if merged {
						w.settle(w.shards[0])
					}
					require.True(t, w.isRuledOut(view(guessed.word, epoch, epoch), member(1)))
					return w
				}
				assertSameWork(t, with(guessed), with(unguessed), func(w *world, source string) *wire.View { return view(source, epoch, w.epoch()) })
			})
		}
	}
}

// Such a view's snapshot has no outlines.
func TestATinyShardAnswersAViewWithRefsThatItsQueryDoesNotUse(t *testing.T) {
	t.Parallel()
	w := tinyWorld(t)
	req := all(w.now("zyzzyva"))
	req.View.Refs = new(wire.RefScope)
	require.Empty(t, w.search(req, scan.Run{}).Hits)
}
