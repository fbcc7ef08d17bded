package limits

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/store/tree"
)

func TestDocsStateTheLimitsOfTheCode(t *testing.T) {
	page, err := os.ReadFile("../../docs/limits.md")
	require.NoError(t, err)
	units := map[string]int64{"": 1, "bytes": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "s": int64(time.Second)}
	var stated []int64
	for _, row := range regexp.MustCompile(`\| ([\d,]+) ?(\w*) \|`).FindAllStringSubmatch(string(page), -1) {
		n, err := strconv.ParseInt(strings.ReplaceAll(row[1], ",", ""), 10, 64)
		require.NoError(t, err)
		stated = append(stated, n*units[row[2]])
	}
	require.Equal(t, []int64{ // In the page's order.
		query.MaxLength, query.MaxTerms, query.MaxDepth, query.MaxProgram, query.MaxWideClasses,
		api.MaxLimit, api.MaxLines, api.MaxLocations, api.MaxContext, api.MaxTimeoutMS, FolderEntries,

		blob.MaxSize, tree.MaxPath, LineBytes, PushFiles, PushBytes, PushPathBytes, ZstdWindowBytes, api.MaxBlobList,
		Pushes, int64(PushQueueTime), int64(PushWaitTime),

		RepoNameBytes, NameBytes, Readers, TeamMembers, CommandBytes, int64(TokenLife), RepoPage,

		RequestBytes, HeaderBytes, int64(StallTime),
	}, stated)
}

func TestNames(t *testing.T) {
	for _, name := range []string{"a/b", "Acme-Inc/.github", "~me/c++", "a/" + strings.Repeat("b", RepoNameBytes-2)} {
		require.NoError(t, CheckRepoName(name))
	}
	for _, name := range []string{"", "a", "a/", "/b", "a//c", "a/b/", "a/../c", "../b", "a/.", "a/b c", "a/b\n", "a/é", "a/" + strings.Repeat("b", RepoNameBytes-1)} {
		require.True(t, api.HasCode(CheckRepoName(name), api.CodeInvalidRequest), "%q", name)
	}
	require.NoError(t, CheckName("it", "auth0|José Ñ@example.com"))
	for _, name := range []string{"", "a\x00", "a\x1b[0m", "a\u0085", "\xff", strings.Repeat("a", NameBytes+1)} {
		require.True(t, api.HasCode(CheckName("it", name), api.CodeInvalidRequest), "%q", name)
	}
}
