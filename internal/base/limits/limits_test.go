package limits_test

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/store/tree"
)

func TestDocsStateTheLimitsOfTheCode(t *testing.T) {
	page, err := os.ReadFile("../../../docs/limits.md")
	require.NoError(t, err)
	units := map[string]int64{"": 1, "bytes": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "s": int64(time.Second)}
	var stated []int64
	// A limit's row has three cells, and its number is in the second.
	for _, row := range regexp.MustCompile(`\| ([\d,]+) ?(\w*) \| .+ \|`).FindAllStringSubmatch(string(page), -1) {
		n, err := strconv.ParseInt(strings.ReplaceAll(row[1], ",", ""), 10, 64)
		require.NoError(t, err)
		stated = append(stated, n*units[row[2]])
	}
	require.Equal(t, []int64{ // In the page's order.
		query.MaxLength, query.MaxTerms, query.MaxDepth, query.MaxProgram, query.MaxWideClasses,
		api.MaxLimit, api.MaxLines, api.MaxLocations, api.MaxContext, api.MaxTimeoutMS,
		api.MaxPageBytes, api.MaxPageBytes, int64(api.MaxExportMS * time.Millisecond), int64(limits.ExportAge), limits.FolderEntries,
		api.MaxSourceBytes, api.MaxSymbols,

		blob.MaxSize, symbols.MaxDefinitions, tree.MaxPath, limits.LineBytes, limits.PushFiles, limits.PushBytes, limits.PushPathBytes, limits.ShardPathBytes, limits.RepoOverlengthBytes, limits.ZstdWindowBytes, api.MaxBlobList,
		limits.Pushes, int64(limits.PushTime), int64(limits.PushQueueTime), int64(limits.PushLandTime), int64(limits.PushWaitTime),

		limits.RepoNameBytes, api.MaxRefBytes, api.MaxRefs, limits.RepoRefFilesPerShard, limits.MostRepoRefFiles, limits.RefFilesPerShard, patch.MaxPathBytes, patch.MaxCommitBytes, api.MaxPastChanges, api.MaxRefsInScope, api.MaxReposInGroups,
		limits.NameBytes, limits.SourceBytes, limits.Readers, limits.TeamSize, limits.TeamMembers, limits.CommandBytes,
		int64(limits.GrantWaitTime), int64(limits.RefilingTime), int64(limits.TokenLife), limits.Sessions, limits.RepoPage, limits.PrefixRepos, limits.Syncs, api.MaxSyncList,

		limits.ReadRequestBytes, limits.RequestBytes, limits.HeaderBytes, int64(limits.StallTime),
	}, stated)
}

func TestNames(t *testing.T) {
	for _, name := range []string{"a/b", "corp/bank/web", "Acme-Inc/.github", "~me/c++", "a/" + strings.Repeat("b", limits.RepoNameBytes-2)} {
		require.NoError(t, limits.CheckRepoName(name))
	}
	for _, name := range []string{"", "a", "a/", "/b", "a//c", "a/b/", "a/../c", "../b", "a/.", "a/b c", "a/b\n", "a/é", "a/" + strings.Repeat("b", limits.RepoNameBytes-1)} {
		require.True(t, api.HasCode(limits.CheckRepoName(name), api.CodeInvalidRequest), "%q", name)
	}
	require.NoError(t, limits.CheckName("it", "auth0|José Ñ@example.com"))
	for _, name := range []string{"", "a\x00", "a\x1b[0m", "a\u0085", "\xff", strings.Repeat("a", limits.NameBytes+1)} {
		require.True(t, api.HasCode(limits.CheckName("it", name), api.CodeInvalidRequest), "%q", name)
	}
}
