package gitpush_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/tier"
)

// Random histories of a public clone whose origin closes and opens. Strangers may get a file only once the origin has shown it
// to strangers, or while a decision stands to publish the clone though its origin is closed. A job's flag is no such decision.
func TestRandomOriginsThatClosePublishNothingPrivate(t *testing.T) {
	tier.Integration(t)
	const steps = 30
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*moreSeeds, 6); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := &publicHistory{hostedClone: newHostedClone(t), isSecret: map[string]bool{}}
			random := rand.New(rand.NewPCG(seed, 0))
			h.publish()
			for step := range steps {
				names := slices.Sorted(maps.Keys(publicMoves))
				name := names[random.IntN(len(names))]
				t.Log(name)
				publicMoves[name](h)
				h.check()
				if random.IntN(2) == 0 {
					h.pullAndPush(fmt.Sprint("file", step))
				}
			}
		})
	}
}

type publicHistory struct {
	*hostedClone
	// isSecret is by the names of the files.
	isSecret map[string]bool
	// isMeant says that someone has published the clone while its origin was closed, and that Spur hasn't found that open since.
	isMeant bool
}

var publicMoves = map[string]func(*publicHistory){
	"the origin closes": func(h *publicHistory) { h.isClosed.Store(true) },
	"the origin opens": func(h *publicHistory) {
		h.isClosed.Store(false)
		clear(h.isSecret)
	},
	"a job pushes with --public": func(h *publicHistory) {
		_, err := h.try()
		require.True(h.t, h.isClosed.Load() || err == nil && h.isPublic(), "an open origin's clone isn't published: %v", err)
	},
	"an older job pushes with --public": func(h *publicHistory) {
		_, _ = h.server.Client.PatchRepoAt(h.t.Context(), "o/r", h.server.Repo("o/r").Version, api.RepoPatch{Public: new(true)}) // It may be refused.
	},
	"a push by name": func(h *publicHistory) { push(h.t, h.server, "o/r", h.Path) },
	"a push by name, with --public": func(h *publicHistory) {
		_, err := tryPush(h.t, h.server, "o/r", h.Path, h.options)
		require.NoError(h.t, err)
		require.True(h.t, h.isPublic())
		h.isMeant = h.isClosed.Load()
	},
	"the admin publishes it": func(h *publicHistory) {
		// The admin can't tell whether the origin is closed, and goes by what Spur has recorded.
		h.isMeant = h.isMeant || !h.isPublic() && h.server.Repo("o/r").CloneOrigin.Closed
		h.server.Patch("o/r", api.RepoPatch{Public: new(true)})
	},
}

func (h *publicHistory) isPublic() bool { return h.server.Repo("o/r").Public }

func (h *publicHistory) pullAndPush(file string) {
	h.isSecret[file] = h.isClosed.Load()
	wasPublic, wasSettled := h.isPublic(), h.server.Repo("o/r").CloneOrigin == api.CloneOrigin{Closed: true, ID: h.server.Repo("o/r").CloneOrigin.ID}
	h.pull(files{file: file})
	h.check()
	if wasPublic && (h.isMeant || !h.isClosed.Load()) {
		require.True(h.t, h.isPublic(), "it has turned private for no reason")
		require.Contains(h.t, h.server.Readable("o/r"), file)
	}
	h.isMeant = h.isMeant && (h.isClosed.Load() || wasSettled || !wasPublic)
}

func (h *publicHistory) check() {
	if !h.isPublic() || h.isMeant {
		return
	}
	for file := range h.server.Readable("o/r") {
		require.False(h.t, h.isSecret[file], "strangers have %s", file)
	}
}
