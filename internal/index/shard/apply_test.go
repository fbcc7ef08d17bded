package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyAStepThatChangesNothingHereIsPassedOver(t *testing.T) {
	const present, absent, staged = 1, 2, 3
	for name, test := range map[string]struct {
		step   Step
		passed bool
	}{
		"a heartbeat":                    {Step{}, true},
		"another shard's repository":     {Step{Access: []*wire.AccessChange{{Repo: absent, Word: uint32(public)}}}, true},
		"a change of one with files":     {Step{Access: []*wire.AccessChange{{Repo: present, Word: uint32(public)}}}, false},
		"a deletion that ends a push":    {Step{Access: []*wire.AccessChange{{Repo: staged}}}, false},
		"a publication":                  {Step{Published: []uint64{2}}, false},
		"a push that replaces all files": {Step{Cleared: []uint32{present}}, false},
	} {
		w := newWorld(t, 1)
		w.push(present, map[string]string{"a.go": "alpha\n"})
		w.setWord(staged, public)
		p := w.newPush(staged, map[string]string{"b.go": "beta\n"})
		w.stage(p, p.ops)
		s := w.shards[0]
		test.step.Position = s.Position()
		test.step.Epoch++
		require.Equal(t, test.passed, s.PassOver(test.step), name)
		require.Equal(t, test.passed, s.Position() == test.step.Position, name)
	}
}
