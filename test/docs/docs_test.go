// Package docs_test checks the Markdown pages: their links, their indexes and their printed plans.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

var (
	root = os.DirFS("../..")

	fencedCode  = regexp.MustCompile("(?ms)^```.*?^```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation = regexp.MustCompile(`[^\pL\d_ -]`)
	// explained is an indented `spur explain`, and the indented lines that follow it.
	explained = regexp.MustCompile(`(?m)^    \$ spur explain '(.+)'\n((?:    .+\n)+)`)
	indent    = regexp.MustCompile(`(?m)^    `)
)

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range allPages(t) {
		for _, target := range linksOf(t, page) {
			file, anchor, hasAnchor := strings.Cut(target, "#")
			_, err := fs.Stat(root, file)
			if assert.NoError(t, err, "a link in %s", page) && hasAnchor {
				assert.Contains(t, anchorsOf(t, file), anchor, "%s links to %s", page, target)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for index, pages := range map[string][]string{
		"docs/README.md":         glob(t, "docs/[a-z]*.md", "docs/*/*.md"),
		"journal/README.md":      glob(t, "journal/[a-z]*.md"),
		"journal/bugs/README.md": glob(t, "journal/bugs/[a-z]*.md"),
	} {
		listed := map[string]bool{}
		for _, target := range linksOf(t, index) {
			listed[target] = true
		}
		for _, page := range pages {
			assert.True(t, listed[page], "%s doesn't list %s", index, page)
		}
	}
}

func TestPrintedPlansAreThePlanners(t *testing.T) {
	examples := 0
	for _, page := range allPages(t) {
		for _, example := range explained.FindAllStringSubmatch(read(t, page), -1) {
			parsed, err := query.Parse(example[1])
			require.NoError(t, err, page)
			assert.Equal(t, planner.Explain(parsed), indent.ReplaceAllString(example[2], ""), page)
			examples++
		}
	}
	require.NotZero(t, examples)
}

func allPages(t *testing.T) []string {
	return glob(t, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/bugs/*.md")
}

func glob(t *testing.T, patterns ...string) (files []string) {
	for _, pattern := range patterns {
		found, err := fs.Glob(root, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, found, pattern)
		files = append(files, found...)
	}
	return files
}

func read(t *testing.T, page string) string {
	text, err := fs.ReadFile(root, page)
	require.NoError(t, err)
	return string(text)
}

// linksOf returns a page's links within the repository, as paths from its root, with their anchors.
func linksOf(t *testing.T, page string) (targets []string) {
	prose := fencedCode.ReplaceAllString(read(t, page), "")
	prose = inlineCode.ReplaceAllString(prose, "")
	for _, found := range link.FindAllStringSubmatch(prose, -1) {
		switch target := found[1]; {
		case strings.Contains(target, "://"):
		case strings.HasPrefix(target, "#"):
			targets = append(targets, page+target)
		default:
			targets = append(targets, path.Join(path.Dir(page), target))
		}
	}
	return targets
}

// anchorsOf names a page's headings as GitHub does.
func anchorsOf(t *testing.T, page string) (anchors []string) {
	prose := fencedCode.ReplaceAllString(read(t, page), "")
	for _, found := range heading.FindAllStringSubmatch(prose, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(found[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
