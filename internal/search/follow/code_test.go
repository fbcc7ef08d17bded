package follow

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// memoryCode is a Code that goes through all its files for each search, in the order in which they were added.
type memoryCode struct {
	t        testing.TB
	files    []File
	texts    map[File][]byte
	searches []Query
	home     string
	held     int
}

func newMemoryCode(t testing.TB) *memoryCode { return &memoryCode{t: t, texts: map[File][]byte{}} }

// add takes a file's name as owner/repository/path.
func (c *memoryCode) add(name, text string) File {
	parts := strings.SplitN(name, "/", 3)
	file := File{Repo: parts[0] + "/" + parts[1], Path: parts[2], Language: linguist.NewFile([]byte(text)).Classify(parts[2]).Language}
	c.files, c.texts[file] = append(c.files, file), []byte(text)
	return file
}

func (c *memoryCode) Read(file File) []byte { return c.texts[file] }
func (c *memoryCode) Work(_ int, do func()) { do() }

func (c *memoryCode) Locate(path string) (File, bool) {
	i := slices.IndexFunc(c.files, func(file File) bool { return file.Repo == c.home && file.Path == path })
	if i < 0 {
		return File{}, false
	}
	return c.files[i], true
}

// click forgets the earlier searches, and finds the name at an offset of a file.
func (c *memoryCode) click(file File, offset int) Answer {
	c.home, c.searches = file.Repo, nil
	return Find(c, file, c.texts[file], At(offset))
}

func (c *memoryCode) Hold(memory int) bool {
	c.held += memory
	return true
}

func (c *memoryCode) Search(q Query) (hits []Hit, more bool) {
	_, err := query.Parse(q.String())
	require.NoError(c.t, err, q)
	c.searches = append(c.searches, q)
	paths := regexp.MustCompile(q.Paths)
	for _, file := range c.files {
		hasLanguage := q.Languages == "" || slices.Contains(strings.Split(q.Languages, ","), file.Language)
		isInFolder := q.Folder == "" || path.Dir(file.Path) == q.Folder
		if (file.Repo == q.Repo) == q.Elsewhere || !isInFolder || !hasLanguage || !paths.MatchString(file.Path) {
			continue
		}
		if lines := c.matchingLines(q, file); len(lines) > 0 || q.Name+q.Lines == "" {
			hits = append(hits, Hit{file, lines})
		}
	}
	return hits[:min(len(hits), api.DefaultLimit)], len(hits) > api.DefaultLimit
}

func (c *memoryCode) matchingLines(q Query, file File) (lines []Line) {
	text, grammar := c.texts[file], symbols.GrammarOf(file.Language)
	isOwner := func(name []byte) bool { return string(name) == q.Owner }
	definitions, defines := symbols.Find(grammar, text, nil), map[int]bool{}
	for i, owners := range symbols.OwnersOf(grammar, text, definitions) {
		isOwned := q.Owner == "" || owners.Include(isOwner) || owners.InModule() && symbols.IsModuleOf(grammar, []byte(file.Path), isOwner)
		if d := definitions[i]; isOwned && string(text[d.Start:d.End]) == q.Name {
			defines[bytes.Count(text[:d.Start], []byte("\n"))] = true
		}
	}
	wanted := regexp.MustCompile(q.Lines)
	for i, line := range strings.Split(string(text), "\n") {
		if defines[i] || q.Lines != "" && wanted.MatchString(line) {
			lines = append(lines, Line{i + 1, line})
		}
	}
	return lines
}
