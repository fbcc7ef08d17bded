package present

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// LineCount adds up an export's matching lines. Each copy of a file counts, as it does in a count of files.
type LineCount struct {
	Total  LineTally
	by     string
	groups map[string]LineTally
}

// LineTally is the matching lines of a group, and the files that hold them or match by their path.
type LineTally struct {
	Name  string `json:"name,omitempty"`
	Lines int    `json:"lines"`
	Files int    `json:"files"`
}

// NewLineCount returns a count that is grouped by api.ByRepo, api.ByOrg or api.ByRef, or with "" not at all.
func NewLineCount(by string) (*LineCount, error) {
	if by != "" && by != api.ByRepo && by != api.ByOrg && by != api.ByRef {
		return nil, api.Errorf(api.CodeInvalidRequest, "For one language, put lang: in the query.", "lines are counted by repo, org or ref, and not by %.40q", by)
	}
	return &LineCount{by: by, groups: map[string]LineTally{}}, nil
}

// Add counts one file of an export.
func (c *LineCount) Add(file *api.ExportFile, lines int) {
	c.Total.Files++
	c.Total.Lines += lines
	if c.by == "" {
		return
	}
	name := file.Repo
	switch c.by {
	case api.ByRepo:
		name, _ = api.SplitLongName(name)
	case api.ByOrg:
		name, _, _ = strings.Cut(strings.ToLower(name), "/")
	}
	before := c.groups[name]
	c.groups[name] = LineTally{Name: name, Lines: before.Lines + lines, Files: before.Files + 1}
}

// Largest returns up to limit groups, most lines first, and the Coverage of that list.
func (c *LineCount) Largest(limit int, done *api.ExportDone) ([]LineTally, Coverage) {
	for _, name := range done.Refs {
		if _, hasMatch := c.groups[name]; !hasMatch && c.by == api.ByRef {
			c.groups[name] = LineTally{Name: name}
		}
	}
	groups := slices.SortedFunc(maps.Values(c.groups), func(a, b LineTally) int {
		return cmp.Or(b.Lines-a.Lines, strings.Compare(a.Name, b.Name))
	})
	covered := OfExport(done)
	if len(groups) > limit || done.MoreRefs && c.by == api.ByRef {
		covered.Reasons = append(covered.Reasons, api.ReasonGroups)
	}
	return groups[:min(len(groups), limit)], covered
}
