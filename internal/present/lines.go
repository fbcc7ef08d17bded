package present

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// LineCount adds up an export's matching lines. Each copy of a file counts, as it does in a count of files.
type LineCount struct {
	Total  LineTally
	by     string
	groups map[string]LineTally
	// mayLackRefs says that some refs without a match may not be among the groups.
	mayLackRefs bool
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

// Add counts one line of an export. It never fails.
func (c *LineCount) Add(file *api.ExportFile) error {
	c.Total.Files++
	c.Total.Lines += len(file.Lines)
	if c.by == "" {
		return nil
	}
	name := file.Repo
	switch c.by {
	case api.ByRepo:
		name, _ = api.SplitLongName(name)
	case api.ByOrg:
		name, _, _ = strings.Cut(strings.ToLower(name), "/")
	}
	before := c.groups[name]
	c.groups[name] = LineTally{Name: name, Lines: before.Lines + len(file.Lines), Files: before.Files + 1}
	return nil
}

// AddRefsWithoutMatch completes a count by ref, once its export is done. Only a count of files names the refs that have none.
// After an export with a gap, they aren't known to have none.
func (c *LineCount) AddRefsWithoutMatch(ctx context.Context, spur *client.Client, query string, done *api.ExportDone) error {
	if c.by != api.ByRef || OfExport(done).Without(api.ReasonOversizedFiles, api.ReasonDamaged).HasGap() {
		return nil
	}
	counted, err := spur.Count(ctx, api.CountRequest{Query: query, By: api.ByRef, Snapshot: done.Snapshot, Limit: api.MaxGroups, TimeoutMS: api.MaxTimeoutMS})
	if err != nil {
		return err
	}
	c.mayLackRefs = !counted.Exact || slices.Contains(counted.PartialReasons, api.ReasonGroups)
	for _, group := range counted.Groups {
		if _, hasMatch := c.groups[group.Name]; !hasMatch {
			c.groups[group.Name] = LineTally{Name: group.Name}
		}
	}
	return nil
}

// Largest returns up to limit groups, most lines first, and the Coverage of that list.
func (c *LineCount) Largest(limit int, done *api.ExportDone) ([]LineTally, Coverage) {
	groups := slices.SortedFunc(maps.Values(c.groups), func(a, b LineTally) int {
		return cmp.Or(b.Lines-a.Lines, strings.Compare(a.Name, b.Name))
	})
	covered := OfExport(done)
	if len(groups) > limit || c.mayLackRefs {
		covered.Reasons = append(covered.Reasons, api.ReasonGroups)
	}
	return groups[:min(len(groups), limit)], covered
}
