package present

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestOnlyLinesByRefListTheRefsWithoutAMatch(t *testing.T) {
	const v1, v2 = "o/r:refs/tags/v1", "o/r:refs/tags/v2"
	for by, want := range map[string][]LineTally{api.ByRef: {{v2, 1, 1}, {Name: v1}}, api.ByRepo: {{"o/r", 1, 1}}} {
		count, err := NewLineCount(by)
		require.NoError(t, err)
		count.Add(&api.ExportFile{Repo: v2}, 1)
		done := &api.ExportDone{Refs: []string{v1, v2}}
		groups, covered := count.Largest(2, done)
		require.Equal(t, want, groups)
		require.Empty(t, covered.Reasons)

		_, covered = count.Largest(len(want)-1, done)
		require.Equal(t, []string{api.ReasonGroups}, covered.Reasons)
	}
}
