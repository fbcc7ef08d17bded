package query

import (
	"math"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// randomGlob returns a glob, and the globs without braces that it stands for.
func randomGlob(r *rand.Rand, depth int) (glob string, plain []string) {
	parts := []string{"a", "b", "é", "/", "/", "?", "a*b", "a**b", "**/", "/**/", "/**"}
	plain = []string{""}
	for range r.IntN(4) {
		part := parts[r.IntN(len(parts))]
		ends := []string{part}
		if depth < 2 && r.IntN(4) == 0 {
			left, lefts := randomGlob(r, depth+1)
			right, rights := randomGlob(r, depth+1)
			part, ends = "{"+left+","+right+"}", slices.Concat(lefts, rights)
		}
		var longer []string
		for _, start := range plain {
			for _, end := range ends {
				longer = append(longer, start+end)
			}
		}
		glob, plain = glob+part, longer
	}
	return glob, plain
}

// matchesToEnd follows the manual's words. atFolder says that a folder's name begins at this place in the glob.
func matchesToEnd(glob, path []rune, atFolder bool) bool {
	rest := string(glob)
	switch {
	case len(glob) == 0:
		return len(path) == 0
	case atFolder && strings.HasPrefix(rest, "**/") && matchesToEnd(glob[3:], path, true):
		return true
	case strings.HasPrefix(rest, "**"):
		return matchesToEnd(glob[2:], path, false) || len(path) > 0 && matchesToEnd(glob, path[1:], false)
	case glob[0] == '*':
		return matchesToEnd(glob[1:], path, false) || len(path) > 0 && path[0] != '/' && matchesToEnd(glob, path[1:], false)
	case len(path) == 0:
		return false
	}
	return (glob[0] == path[0] || glob[0] == '?' && path[0] != '/') && matchesToEnd(glob[1:], path[1:], glob[0] == '/')
}

func plainGlobMatches(glob, path string) bool {
	rest, anchored := strings.CutPrefix(glob, "/")
	runes := []rune(path)
	for start := range len(runes) + 1 {
		if matchesToEnd([]rune(rest), runes[start:], true) {
			return true
		}
		if anchored || strings.HasPrefix(rest, "**/") {
			break
		}
	}
	return false
}

func TestGlobsAgreeWithAPlainMatcher(t *testing.T) {
	tier.Integration(t)
	r := rand.New(rand.NewPCG(1, 2))
	names := []string{"a", "b", "é", "ab", "ba", "aab", "éb"}
	for range 5000 {
		glob, plain := randomGlob(r, 0)
		if !HasWildcard(glob) || len(plain) > maxGlobChoices {
			continue
		}
		pattern, err := globPattern(glob, true, new(math.MaxInt))
		require.NoError(t, err, glob)
		compiled := regexp.MustCompile(pattern.Regexp.String())
		for range 20 {
			path := names[r.IntN(len(names))]
			for range r.IntN(4) {
				path += "/" + names[r.IntN(len(names))]
			}
			want := false
			for _, one := range plain {
				want = want || plainGlobMatches(one, path)
			}
			require.Equal(t, want, compiled.MatchString(path), "%s on %s", glob, path)
		}
	}
}

func TestAGlobOfTooManyChoicesIsRefused(t *testing.T) {
	_, err := Parse("path:" + strings.Repeat("{a/,b}**/", 40))
	require.Error(t, err)
}

func TestGlobsAreRefusedBeforeTheyAreWrittenOutAtLength(t *testing.T) {
	for _, src := range []string{
		"path:" + strings.Repeat("{a,b}", 8) + "**" + strings.Repeat("?", 8100),
		"path:" + strings.Repeat("?", 900) + strings.Repeat("{a,b}", 8) + "**",
		strings.Repeat("path:"+strings.Repeat("?", 200)+strings.Repeat("{a,b}", 5)+"** ", 10),
		"repo:" + strings.Repeat("{,}", 2000),
		strings.Repeat("repo:o/"+strings.Repeat("{a,b}", 8)+"x ", 32),
		strings.Repeat("ref:"+strings.Repeat("{a,b}", 8)+"x ", 32),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse(src)
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, "written out", "%.40s", src)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(32<<20), "%.40s", src)
	}
	_, err := Parse("path:" + strings.Repeat("{a,b}", 8) + "**/*.go")
	require.NoError(t, err)
}
