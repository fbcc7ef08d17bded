package checker

import (
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestOnlyAMissingShardExcusesSomeLocationsOfASpreadBlob(t *testing.T) {
	spread := []string{contract.BlobID("word a1")}
	for name, told := range map[string]struct {
		broken  []Rule
		spread  []string
		missing int
	}{
		"spread, and a shard is missing": {nil, spread, 1},
		"spread, and none is missing":    {[]Rule{RuleComplete}, spread, 0},
		"not spread":                     {[]Rule{RuleComplete}, nil, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			s.spread = told.spread
			s.push("c2", "c1", file("copy", "word a1")).Ack.Searchable = true
			answer := s.finds("ann", hit("a1", "c2"), hit("b1", "c2"))
			if told.missing > 0 {
				missing(answer, told.missing)
			}
			s.requireBroken(t, told.broken...)
		})
	}
}
