package locations

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
)

// Several repositories share each path, so a line of the index has live, dead and unreadable positions together.
// Their ids use all 32 bits.
func TestPathsAreFoundAtJustTheVisiblePositions(t *testing.T) {
	const firstRepo = 1<<31 - 2
	words := []access.Word{access.Public(1, 0), access.Public(1, 0), access.Private(1), access.Private(2), access.Public(1, 0).With(true, false)}
	for _, paths := range []int{10, 200, 2000} {
		random := rand.New(rand.NewPCG(1, uint64(paths)))
		var born, died []Event
		for n := range paths {
			for i, word := range words {
				born = append(born, event(fmt.Sprintf("dir%d/f%d.go", n%7, n), firstRepo+uint32(i), word, 1))
				if random.IntN(2) == 0 {
					died = append(died, event(fmt.Sprintf("dir%d/f%d.go", n%7, n), firstRepo+uint32(i), 0, 2))
				}
			}
		}
		r, newer, pacer := mustBuild(t, born...), mustBuild(t, died...), sched.NewPacer(t.Context())
		lives := NewLives(r, 0, pacer).Under(r, newer, 0, pacer)
		query := segment.Compile(&planner.Plan{Op: planner.Literal, Literal: "dir3/"}, false).ForPaths()
		for _, epoch := range []uint64{1, 2} {
			var scratch segment.Scratch
			mask := lives.MaskAt(r, epoch, List{1}, &scratch, func(int) bool { return true })
			found := r.Paths.Find(&mask, query, &scratch)
			for position := range r.Positions() {
				at := r.At(position)
				isSeen := at.Word().List() != 2 && at.LiveUnder(Stack{newer}, epoch)
				require.Equal(t, isSeen, mask.Has(position))
				if isFound := found.Seek(position) == position; !isSeen || bytes.HasPrefix(at.Path(), []byte("dir3/")) {
					require.Equal(t, isSeen, isFound, "%s of %d at epoch %d", at.Path(), at.Repo(), epoch)
				}
			}
		}
	}
}

func TestARunWithoutAnIndexOfPathsStillRulesThemOut(t *testing.T) {
	r := mustBuild(t, event("docs/manual.md", 1, access.Public(1, 0), 1), event("src/parser.go", 1, access.Public(1, 0), 1))
	require.Nil(t, r.Paths.Index())
	for literal, want := range map[string]int{"parser": 1, "absent": 0} {
		query := segment.Compile(&planner.Plan{Op: planner.Literal, Literal: literal}, false).ForPaths()
		require.Equal(t, want, r.Paths.Find(nil, query, new(segment.Scratch)).Estimate(), literal)
	}
}

func TestALongListsSizeCountsOnlyWhatIsVisible(t *testing.T) {
	sizeBeside := func(live, hidden int) int {
		var born, died []Event
		for n := range live {
			born = append(born, event(fmt.Sprint(n, ".go"), 1, access.Public(1, 0), 1))
		}
		for n := range hidden {
			path := fmt.Sprint("z", n, ".go")
			born = append(born, event(path, 2, access.Private(1), 1), event(path, 1, access.Public(1, 0), 1))
			died = append(died, event(path, 1, 0, 2))
		}
		r, pacer := mustBuild(t, born...), sched.NewPacer(t.Context())
		mask := NewLives(r, 0, pacer).Under(r, mustBuild(t, died...), 0, pacer).MaskAt(r, 2, nil, nil, func(int) bool { return true })
		label, _ := ExtensionLabel([]byte(".go"))
		return new(r.Narrow(&mask, r.Lists.Named(ListOfExtension(label)))).Estimate()
	}
	for _, live := range []int{0, 10, longList, 3 * longList} {
		require.Equal(t, live, sizeBeside(live, 1))
		require.Equal(t, live, sizeBeside(live, 2*longList))
	}
}
