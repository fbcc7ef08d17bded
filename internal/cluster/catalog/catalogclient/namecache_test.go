package catalogclient

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestTheCacheGivesOnlyTheLastNameAndKeepsOneThatIsUsed(t *testing.T) {
	const popular, repos, steps = 0, 2000, 12_000
	long := strings.Repeat("u", 8<<10) // The generations change several times.
	random := rand.New(rand.NewPCG(1, 2))
	var c nameCache
	c.add(&wire.RepoName{Id: popular, Name: "popular"})
	commits, hits, evictions := map[uint32]string{}, 0, 0
	for step := range steps {
		id := 1 + random.Uint32N(repos)
		switch random.IntN(8) {
		case 0:
			c.remove(id)
			delete(commits, id)
		case 1, 2, 3:
			got := c.get(id)
			if got != nil {
				require.Equal(t, []any{id, commits[id]}, []any{got.Id, got.Commit})
				hits++
			} else if commits[id] != "" {
				evictions++
			}
		default:
			commits[id] = fmt.Sprint(step)
			c.add(&wire.RepoName{Id: id, Commit: commits[id], WebUrl: long})
		}
		require.Equal(t, "popular", c.get(popular).GetName())
		require.Less(t, max(len(c.young.encoded), len(c.old.encoded)), generationBytes+2*len(long))
	}
	require.Positive(t, min(hits, evictions))
}
